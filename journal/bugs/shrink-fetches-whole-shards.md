# After a shrink, each node fetched the whole job's state

**Showed.** A `TOCSIN_SHRINK` program that deals its blocks in turn needs a few blocks of every old shard. Each node ran out of
`--checkpoint-memory`, and the job ended.

**Found by.** The review of b32fbab.

**Cause.** A rank could only fetch whole shards, which its node then kept.

**Fix.** A rank fetches a shard only if it needs half of it or more. Any other is read and verified by one rank, on the node that
holds it if that has ranks, which sends the blocks to those who ask (`recovery/block_exchange.hpp`). They are staged, so a restore
that fails still touches no block.

**Test.** `test_after_a_shrink_no_node_needs_room_for_the_whole_state` in `tests/jobs/checkpoints/test_coded_checkpoints.py`.

**Cost.** A restore in which blocks change ranks has four more collectives, and a rank holds a second copy of the blocks that it
receives until the restore ends. Other restores are as before.

Reproducers: shrink-fetches-whole-shards
