# A background step was killed at the job's end, with status 0

**Showed.** A wrapper ended with `(sleep 2; touch copied) &`. The step was killed half a second after the ranks.

**Found by.** An attack on an earlier fix, or a check of the promises.

**Cause.** All that read no pipe was taken for a monitor, which would run for ever.

**Fix.** What began after `MPI_Init`, or in a job that has none, is a step. It is waited for, and if it stays idle for `--outage-timeout`, it is killed and the job fails.
What began earlier, or has made itself a daemon, is waited for while it works. Once it has been idle for 3 s it is killed, and named. A lone `sleep` has nothing
to finish. `agent/children/leftovers.hpp` has the table.

**Test.** `test_a_background_step_is_waited_for` and the two tests after it, in tests/jobs/launching/test_lost_output.py.

**Cost.** A monitor that the script leaves running delays the job's end by 3 s. One that began after `MPI_Init`, or that never idles, holds the end for
`--outage-timeout` and then fails the job.

A step that is idle when the model ends has [its own page](idle-step-taken-for-monitor.md), and the 3 s [have since gone](looping-step-taken-for-monitor.md).

Reproducers: background-step-killed-at-end
