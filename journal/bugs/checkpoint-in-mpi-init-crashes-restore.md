# A checkpoint at the end of MPI_Init could not be restored

**Showed.** A rank died of `SIGSEGV` after every restore of the job's first checkpoint, until the job gave up.

**Found by.** One failure of `test_a_namesake_that_is_ignored_will_do` on a loaded machine. With early checkpoints on crowded cores, 1 run in about 70 showed it.

**Cause.** Since c93ce77b, `MPI_Init` wrote to its slot on the board after it had started the checkpoint thread, and without the engine's lock. A restored thread
runs a moment before its process has the new board.

**Fix.** The thread is started last.

**Test.** `test_a_rank_that_is_saved_at_the_end_of_mpi_init_can_be_restored`, in `tests/jobs/protected_processes/test_protect_parking.py`.

**Cost.** None.

Reproducers: none
