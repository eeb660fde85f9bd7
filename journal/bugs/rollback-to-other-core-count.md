# A rollback to a host with fewer cores gave a wrong sum

**Showed.** Under `--protect`, rank 0 was reading its input while the others waited in `MPI_Bcast`, and their node was lost. On a
spare with fewer cores, `MPI_Allreduce` then returned success with wrong data at one rank, and hung at the others.

**Found by.** A tester of the core.

**Cause.** Each process counted its host's cores at its first collective call, and the count picks algorithms. Ranks that counted
on different hosts picked different ones. So would a process that was spawned after the move.

**Fix.** Protected processes do not count: all assume a core for each rank. The order of a reduction does not depend on this.

**Test.** `test_ranks_that_count_their_cores_on_different_hosts_reduce_alike` in `tests/jobs/protected_jobs/test_protect_hosts.py`.

**Cost.** Under `--protect`, a communicator within one node that has more ranks than cores gets algorithms that are tuned for
enough cores. An allreduce of 8 KiB among 64 ranks on 32 cores took no longer; other collectives were not timed.

Reproducers: rollback-to-other-core-count
