# Ranks whose memory packed now well and now badly got no checkpoint

**Showed.** 24 ranks, each with an array that was zeros after half of its tasks, confirmed 1 of 20 tries. The store had room for the worst case.

**Found by.** A model, testing as a user would.

**Cause.** One rank that had outgrown its last size spoilt the try, and by the next try others had.

**Fix.** That node's ranks stay parked, and [save again](../saving-again.md) with their true sizes.

**Test.** `test_each_try_gives_a_checkpoint_that_restores_the_same_memory` in `tests/jobs/protected_jobs/test_protect_generated_memory.py`.

**Cost.** Such a node's pause is about twice as long.
