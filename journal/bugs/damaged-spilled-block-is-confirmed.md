# A block that the spill disk had damaged went into a confirmed version

**Showed.** By reading, and then in a test of real servers: a spilled shard was changed between its hash and its encoding. The version was confirmed, and replaced the good one.

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** Nothing compared a spilled block with its checksum before it went into a copy or a parity.

**Fix.** The owner does so as it reads the block. If it differs, the version is given up, and the one before stays. A protected job takes another checkpoint, and `tocsin_wait` names the disk.

**Test.** `AShardThatTheSpillDiskHasDamagedDoesNotReplaceTheVersionBefore` in `tests/store/data_path_test.cpp`.

**Cost.** One more checksum of each spilled block that is encoded.

**Left.** Blocks in memory are not checked again, since bad memory is not among the faults that are covered.
