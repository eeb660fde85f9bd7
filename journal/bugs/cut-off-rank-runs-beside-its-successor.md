# A rank that was cut off went on writing

**Showed.** A node was cut off from the others, but not from the files. The job restarted without it, and its rank 0, which was computing, appended a record
beside its successor's. Another rank was in a long `MPI_File_write`, and wrote an old step over the finished file. Both jobs exited with 0.

**Found by.** The review of b32fbab.

**Cause.** Only the start of an MPI call read the lease. And one neighbor's echo renewed it, so two nodes that were cut off together kept theirs for about 4 s after their eviction.

**Fix.** [A node without a lease is stopped](../leases.md): by its supervisor, or else by a thread in each rank. The lease needs the echoes of most neighbors.

**Test.** `test_leases.py`, with the agent and `mpiexec` running or frozen, and `Interruption.NodesThatAreCutOffTogetherLoseTheirLeasesBeforeTheyAreEvicted`.

The first version of the stop cut blocked writes to pipes short, and an `mpiexec` that was frozen while it held ranks hung the job. Both are in that test.

**Cost.** Ranks no longer compute through an outage, or through the last second or two of a tolerated cut. Each rank of an unprotected job on several nodes has one
more thread, which wakes once a second. The board's layout changed.

**Left.** The design's page has the limits. [A rank that stopped itself could see that](rank-sees-its-own-stop.md).

Reproducers: cut-off-rank-runs-beside-its-successor, evicted-rank-goes-on-writing-mpi-file

The fix first hung sanitized jobs: an agent that exited with its lease lapsed had its leak checker's
helper process held, and nobody ended the hold. An agent now gives up its lease once its node's
processes are gone. `tests/jobs/network/test_partitions.py` shows this when it runs sanitized.
