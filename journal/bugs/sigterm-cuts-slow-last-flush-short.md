# SIGTERM cut a slow last flush short

**Showed.** On one machine, a job of `recovery.h` was killed 5 s into its last flush, and the next restored an older version.

**Found by.** The outside check of e21f217d, on the store (model-run).

**Cause.** `mpiexec` gave its agents a fixed time from the signal.

**Fix.** That time counts from the end of the last flush, which gives up by itself if it makes no progress.

**Test.** `test_sigterm_waits_for_a_slow_last_flush` in `tests/jobs/checkpoints/test_last_flush.py`.

**Cost.** SIGTERM takes as long as the flush. SIGINT does not wait.

Reproducers: sigterm-cuts-slow-last-flush-short
