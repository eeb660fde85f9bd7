# A step that slept at the job's end was killed as a monitor

**Showed.** With `(sleep 10; cp a b) & ./model`, or a step that polls for the model's end, the copy was never made. There was a message, and the status was 0.
A slow upload could go the same way.

**Found by** the author of [the fix for background steps](background-step-killed-at-end.md), who left it open.

**Cause.** Whatever had begun before `MPI_Init` got 3 s without being caught running.

**Fix.** The agent looks at the system call in which such a process waits. A timed sleep that ends within `--outage-timeout` is waited out, once for each length.
Writing 256 KiB a second counts as work.

| Option | Against it |
|---|---|
| Fail the job whenever something is killed | `vmstat 10 & ./model` is a sound job, and the interface promises it 0 |
| Wait for everything for `--outage-timeout` | Every job with a monitor holds its nodes five minutes longer, and a longer step is lost all the same |

**Test.** `test_a_step_that_began_before_the_program_is_waited_for` and the test after it, in `tests/jobs/launching/test_lost_output.py`.

**Cost.** A monitor delays the job's end by one of its periods, or by two if it sleeps until set times, besides the 3 s.

**Then.** A loop still passed for a monitor, so [a later fix](looping-step-taken-for-monitor.md) has replaced this one.

Reproducers: idle-step-taken-for-monitor
