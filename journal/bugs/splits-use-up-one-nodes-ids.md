# The larger the job, the fewer splits it could keep

**Showed.** On 64 nodes the 129th split of 256 ranks by rank failed with "too many communicators". By the same formula, the first would at 300 x 128.

**Found by.** A model, testing as a user would.

**Cause.** The root took an id for each color from its own node, whose range did not depend on its ranks.

**Fix.** A node's range has 2,048 more ids for each rank. The root, and the spare ids, only *borrow* for other colors: for at most eight, and never from that reserve.
If a color then has no id, the first round of the creation is taken again, and in between the color's first member allocates it.

Sending each request on from the root's agent would have saved that round, but leaves 38,400 requests to one thread. One id for all colors would let a revoke of one reach the others.

**Test.** `test_a_split_needs_no_ids_from_its_roots_node`, and `ContextIdAllocator.LoansLeaveTwoThousandIdsForEachRankAtAnySize` for both sizes of the target.

**Cost.** A split with over eight colors takes three rounds, and took two, with a request to one agent for each color. An unprotected process maps 8 KiB more
for each rank of the job, 300 MiB at 300 x 128, of which only the pages of revoked ids ever exist.

**Left.** A host that joins has 16,384 ids whatever its ranks, and one that takes over ranks after a restart gets no more than it had.
