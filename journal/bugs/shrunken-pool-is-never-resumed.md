# A run that had shrunk to half of its hosts was never resumed

**Showed.** All three hosts that the job last had were back, and the run waited for one more.

**Found by.** A model, testing as a user would.

**Cause.** The majority was counted among all hosts that were ever in the run. The launcher learnt of evictions only from exits.

**Fix.** Agents report each admission and eviction to the launcher, which counts among the hosts that the job last had.

**Cost.** Each host sends the launcher one short message for each seat that changes.

**Test.** `test_the_majority_for_a_resume_is_of_the_hosts_that_the_job_last_had`, in `tests/jobs/launching/test_protect_spot_pool.py`.
