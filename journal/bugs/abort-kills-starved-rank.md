# On a busy host, `MPI_Abort` killed a rank before it had said why

**Showed.** All ranks called `MPI_Abort`, and rank 0 first wrote the reason to a file. Once, on a loaded machine, the file was missing.
So it was in one run of four when 500 ranks started on one core, with rank 0 at the lowest priority.

**Found by.** A test that failed on a busy machine.

**Cause.** The others had a second by the wall clock. `MPI_Init` is no barrier, so rank 0 may have all its start still before it, and
may spend that second waiting for a core or a disk.

**Fix.** Each rank has a second of its own (`agent/job/abort_grace.hpp`). While it is runnable or waits for a disk, only its processor time
counts.

**Test.** `test_a_rank_that_the_machine_holds_back_is_waited_for` in tests/jobs/launching/test_aborts.py.

**Cost.** A lone `MPI_Abort` takes up to 10 s, not 1 s, if other ranks compute on shared cores or wait for a stalled disk.

Reproducers: none.
