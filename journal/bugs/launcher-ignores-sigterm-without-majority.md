# After a lost majority, `mpiexec` outlived SIGTERM by seven minutes

**Showed.** The last node left within 4 s, and `mpiexec` stayed until ssh gave up on the dead hosts.

**Found by.** A model, testing as a user would.

**Cause.** A save may take long and print nothing, so the launcher set no limit on it.

**Fix.** A host that has been told to stop answers heartbeats, and the launcher exits once none has for 15 s.

**Cost.** A launcher that is cut off for that long after SIGTERM exits with 1 while the job saves itself.

**Test.** `test_after_sigterm_the_launcher_waits_only_for_hosts_that_answer`, in `tests/jobs/launching/test_protect_spot_pool.py`.
