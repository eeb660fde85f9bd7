# Root's flush took the last room of an ext4 disk

**Showed.** A flush that did not fit wrote until the disk refused it. A write of the program's in that moment would have failed too.

**Found by.** The outside check of 3982b716, on the issues that the project admits (model-run).

**Cause.** For root the margin was counted from `f_bfree`. On ext4 that includes up to 4,096 blocks which nobody may use, and they made up the whole margin.

**Fix.** Those blocks are left out.

**Test.** `test_roots_flush_does_not_count_on_the_blocks_that_ext4_keeps_for_itself` in `tests/jobs/checkpoints/test_hidden_quotas.py`.

**Cost.** On other file systems with reserved blocks, root's flush stops up to 16 MiB sooner.
