# Under a short pause tolerance, a node was evicted within its lease

**Showed.** With `--pause-tolerance 200ms` a node that was cut off was evicted after 1 s, and its ranks wrote beside their successors for 1 s more.

**Found by.** A model, testing as a user would.

**Cause.** The lease lasted at least 2 s, and the suspicions timed out 0.8 s after the tolerance. Only these two formulas kept the one before the other.

**Fix.** [The eviction waits for the grants that were really made](../lease-grants.md). The lease is now at most 1.25 s longer than a short tolerance, so that the eviction still comes within 2 s of it.

**Cost.** Under a tolerance of less than 1.6 s, a silent node is evicted up to 0.85 s later. Under one of less than 0.75 s, heartbeats are up to twice as frequent.

**Test.** `test_a_node_that_is_cut_off_under_a_short_pause_tolerance`. The simulator checks the rule in every run, and `Fencing.HoldsForEverySizeSettingAndSeriesOfFaults` tries to break it.
