# A repaired job failed for the monitor of a killed script

**Showed.** A script ran `timeout 24h vmstat 10 &`, and ended that after its program. The script was killed, and the job repaired itself and got the right answer.
It then waited for `--outage-timeout`, and exited with 1.

**Found by** an attack on [the fix for looping steps](looping-step-taken-for-monitor.md), which had caused it.

**Cause.** A dead rank's process group is killed, but `timeout` makes a group of its own. At the end it passed for the work of a rank that had finished.

**Fix.** A leftover shows by its environment which process began it. If that one died, and began it before `MPI_Init`, and the rank's replacement
is running the same command at `MPI_Finalize`, it is killed at the job's end with no failure. All else is waited for as before.

At first the replacement was only assumed to have begun it again. A tester's script began a copy just once, under a lock, and that was cut short with status 0.

Later, commands came to count as the same if they differ only in the pid of their own script or program, as with `top -p $$` (`monitor-that-names-a-pid-fails-job`). The pid must be a whole argument or a folder of `/proc`, since `cp scratch.$$` is other work.

**Test.** `test_the_monitor_of_a_script_that_was_killed_is_no_failure` and the test after it, in `tests/jobs/launching/test_lost_output.py`.

**Cost.** An agent keeps about 150 bytes for each dead script. A monitor that has left its group still fails the job if the replacement runs on another node, or does not begin the same command:
nothing then tells it from work.

Reproducers: handled-death-strands-monitor, dead-ranks-background-copy-cut-with-status-0
