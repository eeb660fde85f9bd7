# A job went without checkpoints in silence

**Showed** No checkpoint was taken, and nothing was said, while a rank had yet to call `MPI_Init`, or while the job kept spawning.

**Found by.** The review of b32fbab.

**Cause** Neither the wait for a host's processes to be ready nor a checkpoint that a spawn had made incomplete was registered as a wait.

**Fix** Both are, and so are reported after 10 s.

**Test** `test_the_job_says_that_a_rank_outside_mpi_holds_up_its_checkpoints` in `tests/jobs/protected_processes/test_protect_parking.py`.

**Cost** None.

Spawns are now [held back](spawning-job-takes-no-checkpoint.md) for a checkpoint.

Reproducers: rank-outside-mpi-silently-stops-checkpoints, spawning-job-silently-takes-no-checkpoint
