# A resume forgot the hosts whose notice was still running

**Showed.** Four hosts of six were back, and the run waited for ever for the other two.

**Found by.** A model, testing as a user would.

**Cause.** What the launcher knew of its hosts ended with each job, and those under notice were left out of the list that it passed on.

**Fix.** One table lasts for the whole run. See [the table of hosts](../table-of-hosts.md).

**Cost.** None.

**Test.** `test_a_run_whose_hosts_are_preempted_in_waves_goes_on_with_those_that_return`, in `tests/jobs/launching/test_protect_spot_pool.py`.
