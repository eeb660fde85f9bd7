# A checkpoint was never confirmed

**Showed.** With 50,000 blocks on each rank, a version was not confirmed until every rank called `recovery.h` again. With one host's spill
disk frozen, the job waited for ever, and nothing named that disk. A wait for a flush never ended if a shard could not be rebuilt.

**Found by.** The review of b32fbab.

**Cause.** The request did not fit in the socket, and nothing sent the rest. The store's own thread was stuck in the disk. The root had no
rule for that flush.

**Fix.** The call waits until the socket has taken it all. Once a store has spilled, its agent asks it for an answer every second, reports
the wait, and leaves the job at `--outage-timeout`. The flush fails.

That was only half of the spill disk's cure. The store and the ranks wrote to spilled buffers through mappings. A page fault that waits for a frozen
disk holds the lock of the address space, so the agent's next `mmap` waited too, nothing was reported, and `ps` hung on the whole machine.
Such buffers are now mapped read-only, without access times, and written with `pwrite`. A rank also falls back on `pwrite` if it cannot map its
buffer, where it used to fail `tocsin_checkpoint` alone.

**Test.** `test_a_shard_with_a_long_list_of_blocks...` in `tests/jobs/checkpoints/test_checkpoint_usage.py`, the three tests of a spill disk in
`tests/jobs/checkpoints/test_stalled_disks.py`, and `NobodyWaitsForTheFlushOfAVersionWithAShard...` in `tests/protocol/checkpoints/commit_test.cpp`.

**Cost.** An agent with a store wakes once more each second. What is loaded or compressed onto a spill disk is copied once more.

Reproducers: many-blocks-never-published, stalled-spill-hangs-job
