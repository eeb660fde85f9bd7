# SIGTERM was never answered while checkpoints were obstructed

**Showed.** A job with a folder, whose wrapper kept a file open, ran on after SIGTERM until it was killed.

**Found by.** The review of b32fbab.

**Cause.** The stop waited for a checkpoint without limit.

**Fix.** After 40 s in which every try has met an obstacle, the newest checkpoint goes to disk, and the job ends with 1 and says why. What
counts as an obstacle is unchanged.

**Test.** `test_sigterm_ends_a_job_that_cannot_take_a_checkpoint` in `tests/jobs/protected_jobs/test_protect_departures.py`.

**Cost.** A job whose obstacle would have passed later loses the work since its last checkpoint.

Reproducers: monitor-prevents-saving
