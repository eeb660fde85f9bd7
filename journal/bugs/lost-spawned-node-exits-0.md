# The loss of a node with only spawned processes was no death

**Showed.** A worker had disconnected from its parent, and its node was lost. The job exited with 0, and the worker's result was
missing.

**Found by.** The review of b32fbab.

**Cause.** Only the placement of the first ranks was known to other nodes, so that node passed for a spare.

**Fix.** A node announces the spawned processes that have joined the job there. Its loss is the death of each.

**Test.** `test_a_node_with_only_spawned_processes_is_no_spare` in tests/jobs/faults/test_untold_deaths.py.

**Cost.** One more flood for each spawn, and so for each repair.

Reproducers: lost-spawned-node-exits-0
