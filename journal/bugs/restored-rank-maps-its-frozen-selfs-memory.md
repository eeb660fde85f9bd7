# A restored rank mapped the memory of its frozen node's old process

**Showed.** The job hung after a rollback to a checkpoint in the collective that sets up shared memory.

**Found by** the outside check of 3982b716, on the MPI calls (model-run).

**Cause.** A message named the segment by pid and descriptor. The old process was only stopped, so that still led to its segment.

**Fix.** The message has the job's generation, and one of another is not followed.

**Test.** `tests/jobs/mpi/test_endless_waits.py`.

**Cost.** None.

Reproducers: `restored-rank-maps-its-frozen-selfs-memory`.
