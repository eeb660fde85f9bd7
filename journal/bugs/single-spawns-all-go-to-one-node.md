# Workers that were spawned one at a time all went to one node

**Showed.** A manager spawned from `MPI_COMM_SELF`, and one host took every worker.

**Found by.** The outside check of e21f217d, on the clients (model-run).

**Cause.** A node's load counted only the first ranks and the parents.

**Fix.** It counts every live process with which the root shares a communicator.

**Test.** `test_workers_that_are_spawned_one_by_one_spread_over_the_nodes` in `tests/jobs/mpi/test_spawns.py`.

**Cost.** None.

Reproducers: single-spawns-all-go-to-one-node
