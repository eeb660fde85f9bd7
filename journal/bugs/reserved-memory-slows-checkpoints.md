# Memory that a rank had only reserved slowed each checkpoint

**Showed.** Each GiB took 1.6 ms, so 4 TiB took 6.5 s.

**Found by.** A model, testing as a user would.

**Cause.** If a mapping had one written page, the save read its whole part of `/proc/self/pagemap`.

**Fix.** After an absent page it asks `PAGEMAP_SCAN` for the next that is in use. Before Linux 6.7 it asks `mincore`, 16 MiB at a time.

**Test.** `Memory.ASaveReadsNoPageTablesOfWhatIsOnlyReserved`.

**Cost.** None.

**Left.** Before Linux 6.7, a host with swap reads it all as before, since `mincore` takes a swapped page for a hole.
