# A host that had joined could make only 2,048 communicators

**Showed.** A program with 3,000 failed in `MPI_Comm_dup` once its first rank had moved to a newcomer.

**Found by.** The outside check of 3982b716, on hosts (model-run).

**Cause.** Each of the 4,096 seats had a range of that size, to keep the board small.

**Fix.** The first 256 newcomers get 16,384 ids each, which is the least that a founder has.

**Test.** `ContextIdAllocator.NewcomersHaveAsManyIdsAsAFounderAndShareNone`.

**Cost.** Each process maps 14 MiB more, which stays unallocated.

**Left.** Later newcomers still have 2,048, and founders of a small job have more than 16,384. Full ranges for all would take 256 MiB of address space. A lost node's range cannot be used again, since survivors may still hold its ids, and the board has one revoked epoch for each id.

Reproducers: joined-host-runs-out-of-communicators
