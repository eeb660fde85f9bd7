# Hosts that were cut off together went on writing

**Showed.** 8 hosts of 17 were cut off, and still reached the files. The others evicted them after 4.3 s and started their ranks again. Some old ranks wrote on for seconds, and the job exited with 0.

**Found by.** A model, testing as a user would.

**Cause.** The echoes of most of its neighbors renewed a node's lease, and those could all be in the minority. The eviction left out exactly those witnesses.

**Fix.** [A lease needs a majority of the job, or all neighbors](../lease-grants.md), and the eviction waits for both kinds.

**Cost.** While a node is late, its neighbors get their leases by roll calls.

**Test.** `test_a_large_minority_does_not_renew_its_own_leases`. The simulator checks the rule in every run, and `Fencing.HoldsForEverySizeSettingAndSeriesOfFaults` tries to break it.
