# The store and the memory limit

**The problem.** The store used all memory but for a margin of an eighth, and moved buffers to disk when the margin was touched. That had only been tried on made-up cgroup files. Under a real `memory.max` of 1 GiB,
four ranks that grew from 30% to 75% got the agent killed: it looked every 100 ms, at a niceness of 5, and then had to write what the ranks had already asked for. And in a rollback the dead ranks' memory looked free,
so the store took it for new parity, and every host was over its limit when they came back.

**The rule.** The kernel cannot reclaim a memory file, and no watcher is as fast as all of a node's cores faulting pages. It can reclaim the cached pages of a file on disk, and it makes the allocating rank wait while it does.
So where there is a disk, memory files get an eighth of what the ranks leave spare, and the rest goes to files from the start. The share shrinks as the ranks grow, so buffers begin to move long before the limit.

| Option | Why not |
|---|---|
| Look more often, or keep a wider margin | Still a race, between one thread that writes to a disk and all the ranks |
| Stop the ranks while buffers move | A race too, until the signal lands, and a stop can be seen by the program and by the stall timeout. Not built |
| Raise the ranks' `oom_score_adj`, and roll back after the kill | With `memory.oom.group` the whole job dies anyway, so it cannot replace the rule. But many sites do not set that, and it was [added later](bugs/oom-killer-takes-agents.md) |
| Everything in files | Small jobs, which are most, would pay for a disk that they do not need |
| Predict the peak from `VmData` or `VmHWM` | Neither knows of a `malloc` that is still to come |

**Rollbacks.** The agent tells the store that its ranks are gone, and then how many will come back. The store sets aside that many times the size of the images that it holds, and moves buffers before it lends an image out.
A node without a disk puts off new parity that does not fit until the ranks are back.

**Cost.** A job whose checkpoints exceed the share writes the rest through the page cache into fresh files, which pauses it for longer than a reused buffer does, and depends on that disk. A size for `--checkpoint-memory` gives the old behaviour.

**Open.** A node without a disk has nowhere to put a confirmed checkpoint, so ranks that outgrow the margin still get something killed.

## What is left when a node has nowhere else to put a checkpoint

**Ranks that outgrow a node with no disk and no shared folder.** The agent [is no longer what the kernel kills](bugs/oom-killer-takes-agents.md). Under real cgroups of 400 MiB, three ranks leapt from 30 MiB to 340.
A rank was killed, no node was, and the job went back to its checkpoint and finished (`test_ranks_that_outgrow_a_node_without_a_disk_cost_it_no_checkpoint`). The same order of victims holds with a size for `--checkpoint-memory`.

If the peak comes again after each rollback, the job ends as a crash loop. The ranks then need the very pages that hold the confirmed checkpoint, so promise 12 or 22 has to give.
To drop the checkpoint would finish such a job, but would silently run the rest of it unprotected. That was not built.

**One copy, and the OOM killer on three nodes.** Until the commit, the old version is whole, so no kill loses it. After it, each node overwrites its copy from its parked ranks, and the kernel kills a keeper together with its rank, since they share their memory.

| Considered | Why it cannot work |
|---|---|
| Give the keeper memory of its own | That is a second copy, for which there is no room |
| Have the kernel spare the parked ranks | It kills the agent instead, which loses that node's parity too |
| Overwrite on two nodes at a time | Halfway, the old version is gone from half of the nodes, and the new one is only in the ranks of the rest. Three kills among those still lose both |

With room for one version and the ranks, any order passes through such a state. The ranks are parked then, so the pressure has to come from another process.
