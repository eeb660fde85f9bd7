# One host that came back unfit kept `--readmit` from resuming

**Showed.** `mpiexec` tried the same four hosts every 5 s, and gave up.

**Found by.** A model, testing as a user would.

**Cause.** A start failed as a whole, and the next round knew nothing of it.

**Fix.** A host that fails a start counts as absent for as long as the others will do, and then joins like any other. A folder that the last job still holds is not held against the host that finds it so.

**Cost.** None.

**Test.** `test_a_host_that_comes_back_unfit_counts_as_absent`, in `tests/jobs/launching/test_protect_spot_pool.py`.
