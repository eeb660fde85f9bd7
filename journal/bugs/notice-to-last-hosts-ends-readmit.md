# Under `--readmit`, notice to the last hosts ended the run

**Showed.** `mpiexec` exited with 85 though it had got no signal. Had those hosts crashed, it would have resumed the run.

**Found by.** A model, testing as a user would.

**Cause.** Every stop had the same cause in the nodes' reports.

**Fix.** A stop for the hosts' notices has the cause `preempted`, and the launcher waits for the hosts to restart. If they do not within `--start-timeout`, it exits with 85.

**Cost.** Under `--readmit` and ssh, SIGTERM to every host no longer ends `mpiexec` at once. SIGTERM to `mpiexec` does.

**Test.** `test_a_run_whose_hosts_are_preempted_in_waves_goes_on_with_those_that_return` and `test_a_run_ends_as_saved_if_its_hosts_outlive_their_notice`, in `tests/jobs/launching/test_protect_spot_pool.py`.
