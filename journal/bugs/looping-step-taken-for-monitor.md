# A step that looped at the job's end was killed as a monitor, with status 0

**Showed.** With `(for round in 1 2 3 4; do sleep 5; done; cp a b) & ./model`, the copy was never made. There was a message, and the status was 0.
A step that waited 3 s for a server went the same way.

**Found by** the author of [the fix for sleeping steps](idle-step-taken-for-monitor.md), who left it open.

**Cause.** What had begun before `MPI_Init`, or was a daemon, was killed once it looked like a monitor. But a loop with some rounds to go does all that a monitor does.

**Fix.** Since the two cannot be told apart, a kill cannot be known to be harmless. Such a process gets `--outage-timeout` to end, and if it has to be killed the job fails, naming it.
Only a lone `sleep` is still killed at once. The code that read a process's sleeps is gone.

| Option | Against it |
|---|---|
| Wait for `--outage-timeout`, and then exit with 0 | A longer step is lost all the same |
| Spare the status if the process has let go of the job's output, or has a session of its own | `setsid upload >log 2>&1 &` is a step |
| Leave it running | Promise 14 |

**Test.** The cases `loops` and `waits_in_silence` of `test_a_step_that_began_before_the_program_is_waited_for`, and
`test_a_monitor_that_has_to_be_killed_is_named_and_fails_the_job`, in `tests/jobs/launching/test_lost_output.py`.

**Cost.** Availability. A script that leaves a monitor or a daemon running had status 0 after some seconds. Now the wait is named after 10 s, and the job ends with 1 after five minutes,
with all of the program's own results in place. One `kill` in the script cures it. We chose that over a status 0 that might hide lost work.

Reproducers: looping-step-taken-for-monitor
