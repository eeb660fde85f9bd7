# Under `ulimit -v`, a pool could not be restored

**Showed.** "cannot map and fill its memory", where each process had fitted with 40% to spare.

**Found by.** A check of the fixes from outside (model-run). Its reproducer is `pool-is-not-restored-under-ulimit-v`.

**Cause.** [A fix](rollback-multiplies-memory-of-a-pool.md) loads the large regions of the whole pool into one area. Each member mapped the rest of its image before it gave that area up.

**Fix.** The loaded regions are moved first, then the area is unmapped, and then the rest is mapped.

**Test.** `test_a_pool_is_restored_within_the_address_space_that_each_process_had`.

**Cost.** None.
