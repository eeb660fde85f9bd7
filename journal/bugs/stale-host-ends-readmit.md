# A host that had crashed early, and returned first, ended a saved run with 1

**Showed.** The run's files could not go back to the start, and `mpiexec` gave up, seconds before the host with the checkpoint returned.

**Found by.** A model, testing as a user would.

**Cause.** That of [stale-host-begins-saved-run-afresh](stale-host-begins-saved-run-afresh.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `test_a_host_that_the_job_had_lost_waits_for_the_one_that_has_the_checkpoint`, in `tests/jobs/launching/test_protect_spot_pool.py`, and `HostTable.AStaleHostCountsOnlyIfTheFolderIsShared`.
