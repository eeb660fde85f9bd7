# A node's loss ended the job if no host had the descriptors for two nodes' ranks

**Showed.** With 64 ranks on each node and `ulimit -n 1024`, each heir in turn failed to start its ranks and was excluded, and the job ended with 127.

**Found by.** A model, testing as a user would.

**Cause.** A host's statement of its room counted only memory.

**Fix.** It counts descriptors too, so the ranks go to a host that has them, or the job waits for one and then stops saved. A job without a spare says so at its start.

**Test.** `test_a_lost_nodes_ranks_go_only_to_a_host_with_the_descriptors_for_them`.

**Cost.** A host whose limit is too low for all of the job's ranks adds about ten bytes to its vote on a plan.
