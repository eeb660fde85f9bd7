# A host that came back wiped out the record of its dropped output

**Showed.** About 120 lines were missing, and the status was 0.

**Found by.** A model, testing as a user would.

**Cause.** The last report of the host's new login overwrote that of the old one.

**Fix.** A loss of output is never cleared. The note of unsent output in the folder names its job and its login too, so that a later login of the host cannot remove it.

**Cost.** None.

**Test.** `test_output_that_a_host_has_dropped_fails_the_run_though_the_host_has_come_back`, in `tests/jobs/launching/test_protect_spot_pool.py`.
