# A rank got an error in the instant after its agent had died

**Showed.** All nodes were killed. Just before its own death, one rank got `TOCSIN_ERR_SYSTEM` from `tocsin_checkpoint`, which no other rank got.

**Found by.** The history checker, in one run of `test_random_faults_break_no_promise`.

**Cause.** Its socket to the checkpoint server had closed, and that was returned like any other error.

**Fix.** The rank exits, as it does if an MPI call finds the agent gone.

**Test.** `test_a_rank_that_outlives_its_checkpoint_server_gives_the_program_no_error` in `tests/jobs/checkpoints/test_repair.py`.

**Cost.** None.

Reproducers: none
