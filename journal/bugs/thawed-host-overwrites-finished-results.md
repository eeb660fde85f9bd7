# A suspended host woke, and overwrote a finished job's results

**Showed.** 9 nodes of 18 were suspended together. The job evicted them and ended with the right files. When they woke, nobody was left to fence them, and their ranks wrote for about 5 s.

**Found by.** A model, testing as a user would.

**Cause.** The woken nodes renewed each other's leases, as [hosts that are cut off together did](evicted-rack-goes-on-writing.md).

**Fix.** A node without a lease cannot help a neighbor to one. So after such a pause [only a majority of the job can](../lease-grants.md).

**Cost.** After a pause of the whole job, a job of over 11 nodes needs a roll call before its ranks go on.

**Test.** `test_nodes_that_wake_together_after_the_job_has_ended`. The simulator checks the rule in every run, and `Fencing.HoldsForEverySizeSettingAndSeriesOfFaults` tries to break it.
