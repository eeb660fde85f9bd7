# A suspension was counted as a stalled start

**Showed.** A job that was suspended in a rollback for longer than `--outage-timeout` ended with 127 when it woke.

**Found by.** The review of b32fbab.

**Cause.** The limits on a start, on a killed process's exit and on an idle filter went by the clock.

**Fix.** They count the agent's own ticks.

**Test.** `test_a_job_that_is_suspended_in_a_rollback_goes_on` in `tests/jobs/faults/test_long_waits.py`. A wrapper runs again only in a rollback to the
start, so that is the one which it holds open.

**Cost.** Those limits may be a second or two longer.

Reproducers: suspend-during-rollback-ends-job
