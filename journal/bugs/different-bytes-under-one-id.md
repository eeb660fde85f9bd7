# Ranks that saved different bytes under one id got each other's state

**Showed.** If every rank protects its own state as block 0, as libraries with ids for each rank allow, a restore gave all ranks
of a node one rank's bytes, and no error.

**Found by.** The review of b32fbab, which suspected it but had no reproducer.

**Cause.** Ids are global, and a restore takes a block from any shard that has it. The rule was documented, and not checked.

**Fix.** When the set of ids changes, the ranks find out which are shared. Each checkpoint then compares the checksums of just
those, in one sum (`recovery/shared_blocks.hpp`). If they differ it fails with `TOCSIN_ERR_USAGE`, names the block and two ranks,
and the last good version stays.

**Test.** `test_ranks_that_share_an_id_must_hold_the_same_bytes` in `tests/jobs/checkpoints/test_checkpoint_usage.py`.

**Cost.** The first checkpoint after a restore, or after a change of ids, has four more collectives. A job that shares ids has one
more in each checkpoint, and reads those blocks once more. Padding that differs between ranks now counts as a difference.

**Left.** A job whose ids form over four million separate runs is not checked.

Reproducers: none
