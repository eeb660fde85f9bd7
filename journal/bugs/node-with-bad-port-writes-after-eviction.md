# A node that was evicted for its bad port went on writing

**Showed.** A port lost 40% and delayed the rest by 200 ms. The node's ranks were started again within milliseconds of its eviction, and the old ones wrote until the news had got through that port.

**Found by.** A model, testing as a user would.

**Cause.** The node was still heard, so its lease stayed 3.4 s ahead, and the proposer did not look at it.

**Fix.** A node that accepts its own eviction gives up its lease, and the proposer commits 0.4 s after it has said so. If it does not answer, [the proposer waits for the grants to end](../lease-grants.md).

**Cost.** Such an eviction comes 0.4 s later, or up to 4.8 s if the node does not answer. In that case all ranks may be stopped for the last 2 or 3 s.

**Test.** `test_a_node_that_hears_late_of_its_eviction_for_a_bad_port`. The simulator checks the rule in every run, and `Fencing.HoldsForEverySizeSettingAndSeriesOfFaults` tries to break it.
