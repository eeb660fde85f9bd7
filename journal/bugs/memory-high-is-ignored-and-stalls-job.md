# A cgroup's memory.high was ignored

**Showed.** A rank of 60 MiB ran under a `memory.high` of 120 MiB. Its checkpoints took the group to 133 MiB, the kernel throttled it, and none was confirmed in 60 s.

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** The store read only `memory.max`, and so took memory files, which the kernel cannot reclaim without swap.

**Fix.** A cgroup's limit is the smaller of the two. The swap that counts as room for ranks is also bounded by `memory.swap.max`.

**Test.** `SpareMemory.IsTheLeastOfTheMachineAndOfEveryCgroupAbove` in `tests/store/buffer_pool_test.cpp`.

**Cost.** Two more reads for each level of cgroups, whenever the store measures its room.

Reproducers: memory-high-is-ignored-and-stalls-job
