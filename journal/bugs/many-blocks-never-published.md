# A checkpoint was never confirmed

**Showed.** With 50,000 blocks on each rank, a version was not confirmed until every rank called `recovery.h` again. With one host's spill
disk frozen, the job waited for ever, and nothing named that disk. A wait for a flush never ended if a shard could not be rebuilt.

**Cause.** The request did not fit in the socket, and nothing sent the rest. The store's own thread was stuck in the disk. The root had no
rule for that flush.

**Fix.** The call waits until the socket has taken it all. Once a store has spilled, its agent asks it for an answer every second, reports
the wait, and leaves the job at `--outage-timeout`. The flush fails.

**Test.** `test_a_shard_with_a_long_list_of_blocks...` in `tests/jobs/test_checkpoint_usage.py`, the two tests of a spill disk in
`tests/jobs/test_stalled_disks.py`, and `NobodyWaitsForTheFlushOfAVersionWithAShard...` in `tests/protocol/checkpoints/commit_test.cpp`.

**Cost.** An agent with a store wakes once more each second.

**Left.** `stalled-spill-hangs-job` is only half mended. The store writes to spilled buffers through mappings. If it stalls in a page fault, it holds the
lock of the agent's address space, and the agent's next `mmap` waits too, so nothing is reported. That happened once, in a sanitized run of
`test_a_node_whose_spill_disk_stalls_is_named_and_left_out`, which is now expected to fail. The cure is to write with `pwrite`, on another thread.

Reproducers: many-blocks-never-published
