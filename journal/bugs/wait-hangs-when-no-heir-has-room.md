# `tocsin_wait` came to hang if no node had room for a lost shard

**Showed.** A regression of [the wait for new parity](wait-confirms-version-without-its-copies.md), before any release. It took a shrink, tight `--checkpoint-memory` and no spill folder.

**Found by.** An independent tester of that fix.

**Cause.** Only the root knew that the shard had found no heir, and it told nobody.

**Fix.** It says so in a watermark, and the wait then fails with `TOCSIN_ERR_SYSTEM`.

**Test.** `test_a_wait_after_a_loss_ends_whether_or_not_the_lost_shard_can_be_rebuilt`.

**Cost.** One more watermark. A program that treats that error as fatal ends, where it was once told wrongly that its version was safe.

Reproducers: `wait-hangs-when-no-heir-has-room`.
