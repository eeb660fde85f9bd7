# A rank that was saved at the end of `MPI_Init` crashed at every restore

**Showed.** SIGSEGV after each rollback to checkpoint 1. No release has this.

**Found by.** The test suite.

**Cause.** A fix of `--hang-timeout` wrote to the board after the checkpoint thread had started, and a restored process has no board for a moment.

**Fix.** That write takes the library's lock.

**Test.** `test_a_rank_that_is_saved_at_the_end_of_mpi_init_can_be_restored`.

**Cost.** None.
