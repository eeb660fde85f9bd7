# A rank that exited between two sessions hung the job

**Showed.** The others waited for it in `MPI_Comm_create_from_group`, and it waited for them in `exit`.

**Found by** the outside check of 3982b716, on the MPI calls (model-run).

**Cause.** Nothing told a process that a member would never come.

**Fix.** In that call each process watches the members that it waits for, and one that leaves the job tells its watchers. One that exits with an error before any `MPI_Init` revokes `MPI_COMM_WORLD`.

**Not taken.** Counting any exit with an error as a death would kill ranks that are still writing their results.

**Test.** `tests/jobs/mpi/test_endless_waits.py`.

**Cost.** Two short messages for each pair that has met in that call.

Reproducers: `exit-between-sessions-hangs-job`.
