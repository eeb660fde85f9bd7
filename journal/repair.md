# Repair: replacing dead ranks

## The problem

After a crash the job needs a communicator of the old size, with new processes in the old places.
Anyone may die on the way, the replacements too, and nobody may be left waiting. From a crash to the
first completed step should take under 100 ms at 128 ranks on 16 local nodes with 4 MiB a rank.

## Options

Only the last was built; the others were set aside by reasoning.

| Option | Why not, or why |
|---|---|
| ULFM's recipe: shrink, spawn, merge, split, with an agreement after each | Every stage waits for the replacements to start, and each can fail at some ranks only. |
| Spare ranks that wait from the beginning | No start-up to wait for, but they run out, and may be on the wrong node: the dead rank's checkpoint is in its own node's memory. |
| Spawn, then agree together with the replacements | A replacement that is sent its join message before the survivors agree may hold a communicator that nobody else ever adopts. |
| **Spawn, let the survivors agree, then send the join message** | Two agreements and a broadcast, during which the replacements are starting. |

The idea that keeps it short is that a repair does not need the replacements to be alive. It promises
a communicator that all survivors share, and one with a dead member is a case that the program
handles already. So there is one rule for orphans: a replacement whose parent dies before the join message
exits. If the survivors had agreed, it is a dead member; if not, nobody ever knew of it.

## Measured

`bench/recovery.py crash --crashes 20`: 128 ranks, 16 local nodes, 4 MiB a rank. **The machine's 32
cores were shared with other work, at a load average of 150 to 270**, so these are upper bounds.

| From SIGKILL until the last rank has | Median | 90% | Worst |
|---|---|---|---|
| left `tocsin_recover` | 10.0 ms | 17.8 | 18.4 |
| restored | 51.9 ms | 259.7 | 459.1 |
| completed a step | 52.9 ms | 262.2 | 461.9 |

The median is within the target and the tail is not. The tail is all in the restore, whose first
allreduce also waits for the replacement's new links. Whether it is the load or a timer is not known.
An earlier run with a checkpoint every 40 steps instead of 150 had a median of 138 ms; there the
copying of the last checkpoint, 1 GiB over loopback, was probably still under way at each crash.

`TOCSIN_STORMS=200 pytest tests/jobs/checkpoints/test_repair.py -k storm` kills ranks a few milliseconds apart,
and nodes, with a checkpoint at every step. All 200 jobs ended right and left no process behind. Their
logs hold 12,805 kills, 3,713 repairs, and 748 replacements that exited because their parent had died,
which shows that the kills do land inside repairs.

## A crash that comes back

A bug that struck at the same step every time was repaired for ever. Counting recoveries in the library would
also have ended a job whose ranks are killed from outside in quick succession, since ranks do not learn causes.
The agent does, and a replacement starts where the rank died. So it counts each rank's crashes, other than by
SIGKILL or SIGTERM, since the last confirmed checkpoint, and aborts at the tenth (`agent/job/crash_loop_detector.hpp`).
At first it also counted replacements that never reached `MPI_Init`, and so took from the program the error that
a failed repair gives; two tests caught that. SIGKILL has [a limit of its own](crashing-nodes.md) now.

## One agreement in place of two

The design above put an agreement, a spawn, a broadcast and a second agreement in a row. But the first survivor usually knows who has
died before it votes. So it now starts the replacements first, and offers them as a note in its vote. If the decision's dead are all
covered, that one agreement is the repair. If not, all vote again. That removes five passes over the tree from the usual case.
**The gain in time has not been measured**, and the figures above are of the old design.

Two things went wrong, and tests caught both:

- The engine drops a message for an unknown communicator unless a creation is open. The agreement's own creation ended a moment before
  the communicator was built, so a fast rank's first message could be lost, and the job hung.
- The old first agreement had a use that we had not noticed: it waited until all ranks of a sick node had died. An early offer saw one
  death at a time. So a node's ranks went to two different spares, and its score counted one recovery as two. Now an early offer moves
  no rank off a live node, and a node gives all spawns of one repair the same answer.

## Left to try

Dialling a replacement's neighbours while it starts. Keeping replacements warm
[gained little](after-the-crash.md).

## Exclusions and crash loops, as built

- A node is **excluded** if ranks die there three times in a row, or far more often than elsewhere, or cannot start there: it has
  another build of a library, or the file system that holds the program has not answered for 40 s. Replacements, spawned
  processes and the ranks of a restart go to other nodes, unless none can take them. It keeps its live ranks and its part of
  checkpoints. Half of the nodes stay in use: beyond that, a new exclusion lifts the oldest. A rank that keeps dying wherever
  it runs gets at most two nodes excluded. If many ranks keep dying, and some node has lost none, the nodes in use are halved before the job is given up.
- If a rank crashes 10 times on one node with no new checkpoint in between, and cannot be moved, the job ends with that crash's status.
  For SIGKILL and SIGTERM, as when memory runs out, it takes 20 in a row. Whichever ranks die, it ends after 200 repairs and a minute with no new checkpoint, or ten minutes if they die at different points.
  One or two checkpoints that repeat the last version's number may hold the same state, and do not count as new.
- Progress cannot be seen in a program that has not yet called `tocsin_restore`, or that saves only once or twice between crashes and always with one number.
  That job ends when a rank has crashed 50 times, or been killed 200 times in a row, after about as many collectives each time. It takes 400 in a program that has no call of `tocsin_restore` at all. For a limit of your
  own, look at `recoveries` in `tocsin_get_status`, which also tells a survivor from a replacement.
