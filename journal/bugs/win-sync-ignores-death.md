# A rank that polled a shared window never heard of a death

**Showed.** A loop on `MPI_Win_sync` waited for ever for a flag that a dead rank was to set.

**Found by.** The review of b32fbab.

**Cause.** That call alone did not look at the window's health.

**Fix.** It fails as the other calls that synchronise do.

**Test.** `test_a_rank_that_polls_a_shared_window_hears_of_a_death` in tests/jobs/mpi/test_window_locks.py.

**Cost.** Each call reads the board's counter.

Reproducers: win-sync-ignores-death
