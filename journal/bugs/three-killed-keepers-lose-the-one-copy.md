# The OOM killer on three nodes loses a job's one copy

**Showed.** A confirmed version was still only in the ranks. They were killed, with the keepers of three nodes, and the checkpoint was lost. With two keepers killed, the job went on. The test sends SIGKILL in place of the OOM killer.

**Found by.** A reading of the README's known issues (model-run).

**Cause.** A keeper shares its rank's memory, so the OOM killer ends both. Parity covers two nodes.

**Fix.** The loss [cannot be prevented](../limits.md#one-copy-and-the-oom-killer), but the job now begins again in place of ending. These were weighed, and none was built. Between the confirmation and the end of the copy, a node's share exists only in its ranks, and that is most of what the kernel can free.

| Option | Against it |
|---|---|
| A keeper with memory of its own, by `fork` | The rank's death then frees nothing, so the kernel kills the keeper or the agent next |
| Give the keeper a lower score | The score belongs to the address space, and the kernel kills all who share that |
| Let two nodes copy at a time | Once three have overwritten the old version it is gone, so those that wait are exposed just the same, and for longer |
| Free the old copy at the confirmation, or make it reclaimable | It would outlast a smaller peak, but not one that needs the ranks' memory too |
| A third parity | It moves the limit to four nodes, and takes half as much room again for parity, in the tier for jobs that have [none to spare](../one-copy.md) |

The ranks are parked meanwhile, so the peak has to come from another program. A shared `--checkpoint-dir` avoids this tier.

**Test.** `tests/jobs/protected_jobs/test_protect_lost_copy.py`.

**Cost.** A job with one copy and no folder keeps up to 16 MiB of undo records that it used to drop.
