# A checkpoint split all huge pages of a heap that had one freed block

**Showed.** A table of 512 MiB lay in huge pages, and its last 2 MiB were under `MADV_FREE`. After one checkpoint it had no huge page left.

**Found by.** A model, testing as a user would.

**Cause.** [To drop the freed pages](rollback-pins-lazily-freed-memory.md), the save applied `MADV_PAGEOUT` to the whole mapping. The kernel splits each huge page that it finds no swap for.

**Fix.** Only smaps tells of freed pages, and only for a mapping as a whole. So the save makes each 2 MiB a mapping of its own for a moment, and pages out only those that have some.

**Test.** `Memory.ASaveDropsFreedHugePagesAndLeavesTheOthersWhole`.

**Cost.** One more reading of smaps for each mapping that has both huge and freed pages.

**Left.** Beyond `vm.max_map_count`, which is 128 GiB of such a mapping, the rest is split as before.
