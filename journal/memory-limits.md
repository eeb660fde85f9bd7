# The store and the memory limit

**The problem.** The store used all memory but for a margin of an eighth, and moved buffers to disk when the margin was touched. That had only been tried on made-up cgroup files. Under a real `memory.max` of 1 GiB,
four ranks that grew from 30% to 75% got the agent killed: it looked every 100 ms, at a niceness of 5, and then had to write what the ranks had already asked for. And in a rollback the dead ranks' memory looked free,
so the store took it for new parity, and every host was over its limit when they came back.

**The first rule**, which [the brake](#the-brake) has since replaced. The kernel cannot reclaim a memory file, and no watcher is as fast as all of a node's cores faulting pages. It can reclaim the cached pages of a file on disk, and it makes the allocating rank wait while it does.
So where there is a disk, memory files get an eighth of what the ranks leave spare, and the rest goes to files from the start. The share shrinks as the ranks grow, so buffers begin to move long before the limit.

| Option | Why not |
|---|---|
| Look more often, or keep a wider margin | Still a race, between one thread that writes to a disk and all the ranks |
| Stop the ranks while buffers move | A race too, until the signal lands, and a stop can be seen by the program and by the stall timeout. It was built later |
| Raise the ranks' `oom_score_adj`, and roll back after the kill | With `memory.oom.group` the whole job dies anyway, so it cannot replace the rule. But many sites do not set that, and it was [added later](bugs/oom-killer-takes-agents.md) |
| Everything in files | Small jobs, which are most, would pay for a disk that they do not need |
| Predict the peak from `VmData` or `VmHWM` | Neither knows of a `malloc` that is still to come |

**Rollbacks.** The agent tells the store that its ranks are gone, and then how many will come back. The store sets aside that many times the size of the images that it holds, and moves buffers before it lends an image out.
A node without a disk puts off new parity that does not fit until the ranks are back.

**Cost.** A job whose checkpoints exceed the share writes the rest through the page cache into fresh files, which pauses it for longer than a reused buffer does, and depends on that disk. A size for `--checkpoint-memory` gives the old behaviour.

**Open.** A node without a disk has nowhere to put a confirmed checkpoint, so ranks that outgrow the margin still get something killed.

## The brake

**The problem.** The eighth made the default slow. With 32 ranks of 512 MiB on a machine of 128 GiB, eight checkpoints and five faults wrote 111 GiB to disk, while the log said "kept in memory".
The store's thread also waited for each move, and for each spill file to close.

**The rule now.** The pool takes all that is spare, less a reserve, and the ranks are stopped while it gives memory back. The race that remains is only until they stop.
In a trial, 12 processes that touched huge pages overshot a threshold by 65 MiB at the median and 422 at worst, which is 35 MiB for each core.
So each core is taken to fault 4 GiB/s, and has a reserve of 12 ms. Buffers begin to move as the ranks enter the reserve, and the brake is applied halfway through it. The old margin lies beyond that.
The watch sleeps for as long as the cores would need to reach that line, from 4 ms to 1 s. The pool's own growth needs no other notice, since the same cores fault its pages.

| How to stop the ranks | |
|---|---|
| `SIGSTOP` and `SIGCONT` | `epoll_wait` fails, handlers run, a wrapper sees its child stop, and a user's own stop is undone |
| A cgroup's freezer, or a lower `memory.high` | They need a delegated cgroup |
| The tracer interrupts them | It may be waiting for a file server just then, and `recovery.h` has none |
| **The supervisor's hold for a lapsed lease** | It was there, and is invisible. It holds all nodes of the machine, which draw on the same memory |

Under `--protect` that hold stops only the tracer, and a rank that computes would go on. So each thread also gets a `SIGSTOP` of its own, with a mark. A traced thread waits for its tracer at any signal, and the tracer later drops this one as it does any that is ignored.
One owner for both holds matters: a second one's `SIGCONT` would wake the tracer of a node that has lost its lease.

**Moving.** A buffer knows when it was last written, so the pool needs no list of finished ones from the store's thread. A move copies, syncs, and then swaps the mapping, unless somebody has written meanwhile.
The buffer that has rested longest goes first, which is a still segment if there is one. One that is lent to a writer never holds the brake, since the writer may be a stopped rank.
`sync_file_range` alone is not enough to make pages reclaimable: it reports no error, and does nothing on an overlay.

**Rollbacks.** What was set aside for the ranks stayed so until they were all back, so their memory counted twice as they were restored. An eighth hid that. A full pool would have moved a whole state to disk at each rollback.
It now counts down as memory is taken.

**Sizes.** A free buffer that is too small is extended, and one that is a quarter too large for its shard is truncated. More slack in each would have cost a full node that much all the time.

**What the brake cannot stop** is a single call: the kernel's loops for `MAP_POPULATE`, `mlock` and `read` look only for fatal signals. A node whose ranks have come halfway through the margin
while it made room therefore goes back to the eighth, so the same leap cannot end the job as a crash loop. Under `memory.oom.group` the first kill would end the node, so the eighth applies from the start.

**Measured.** One look costs 0.2 ms on a virtual machine with two levels of cgroups. On two cores the watch took 0.03% of one with 100 GiB spare, 0.4% with 800 MiB, and 5% at its shortest interval.
Under emulation, in a cgroup of 500 MiB, two ranks leapt from 30 to 85% beside a checkpoint of 32% in memory, and none was killed (`tests/jobs/in_guests/test_protect_brake.py`).
The search that repeats that leap in one job, each time after a new checkpoint, then ran once: **no kill in 100 leaps**, and `memory.events` counted no `oom`. It took 23 minutes on an overloaded machine.
One rank that made the same leap in one call, beside a disk of 20 MB/s, was killed once, and then went on. A guest has one core, so the reserve for many rests on the trial above.

**Wrong guess.** The first test took two checkpoints before each leap, and passed even with one call. The memory was then mostly the older version's free buffers, and nothing had to move.

**Found since.** [Reserved buffers](bugs/reserved-buffers-cannot-give-way.md) could not give way, and [a withdrawn export](bugs/withdrawn-export-kills-agents.md) killed the agents that had moved buffers there.

## The survey on a small node

**The problem.** The campaign failed four tests of ranks that fill 85% of a cgroup of 400 MiB. Three waited over 180 s for a checkpoint, and in one of those the kernel killed the tracer and a rank.
The store was suspected, and its staged copies did lose a checkpoint in two of them, but that tier has [since gone](shard-plan.md) with the fourth test.

**The cause.** A guest's root is this machine's, so it saw this machine's `/tmp` as a disk of its own, and surveyed 16,000 files that other tests had left there. Over 9p, on an emulated core, that took 20 to 50 s at the start
and at each checkpoint. The tracer, which holds three copies of a survey and makes more to save it, had 39 MiB of heap, of the 60 that the ranks left for all of Tocsin. With that `/tmp`, ranks that leapt to 85% were killed again after each rollback.

**What was done.** Those guests now have empty temporary folders. The small first checkpoint then stays in memory too, which had been listed as an issue of its own.
The survey's memory is bounded, and small beside a real node's, but it counts against promise 22. It is now a known issue, with a test that makes its own crowded folder.
To share the entries among the copies would cure most of it. To survey less on a small node would end more jobs when a rank moves.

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
