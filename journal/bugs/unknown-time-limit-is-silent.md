# An unknown time limit went unmentioned

**Showed.** With `SQUEUE_PARTITION` set to another partition, the job ran into its limit.

**Found by.** The review of b32fbab.

**Cause.** `squeue` printed nothing, which was taken for no limit.

**Fix.** Its variables are unset, the line is chosen by the job's id, and it is tried three times. If it still does not say, `mpiexec` warns.

**Test.** In `tests/jobs/launching/test_launcher_links.py`: `test_the_time_limit_is_found_or_its_lack_is_mentioned`.

**Cost.** 2 s at the start if `squeue` fails.

Reproducers: unknown-time-limit-is-silent
