# Checkpoints: replicas in memory, two-phase commit, and flushing to disk

This is version 0.1's store. Its commit stands; [parity and reused buffers](erasure-coding.md) have replaced its replicas and its files.

## The problem

Promise 12, at a cost of at most 3% for a checkpoint every 5 s. The disk may be shared or each
machine's own, and the next job may have other nodes and another rank count. Except where there are
numbers, the options below were weighed by reasoning and not built.

## Who commits

| Option | |
|---|---|
| The ranks, by `MPIX_Comm_agree` | Nothing new to write, but ranks can vote only when the program calls in. A checkpoint would be confirmed one interval late, and on disk two; or else the program must poll with an agreement in every step. |
| **The checkpoint servers, by a unanimous two-phase commit over a tree** | `src/store/commit.cpp`. The program saves and forgets. |

It needs no ballots, because there is nothing to choose between. "Every shard has three replicas" is a
fact, and is never taken back, so what the nodes know can be merged by taking maxima and a new root
simply carries on. The second phase keeps the confirmation true: the program is told "confirmed" only when every node
knows, so any survivor can tell that an older version is not the newest.

A restore takes the newest version that is complete, confirmed or not. Taking the newest confirmed one
would let the next be confirmed just afterwards, behind the program's back.

## Where the replicas go

On the next two nodes, a lost rack or a resume on half of the machines takes all three replicas of some
shard. They lie a third of the job apart instead. One rule moves them: whoever has a shard offers it to
its holders. It makes the first replicas, replaces lost ones, and spreads what a new job reads from
disk, so none of these has code of its own.

## Memory

Each shard is a sealed memory file that the rank writes and hands to its checkpoint server. Processor time to put
4 MiB there, by `bench/checkpoint_memory.cpp` at e1ea029:

| | 1 thread | 8 threads |
|---|---|---|
| Copy into a new mapping | 2.94 ms | 2.99 ms |
| **Write to a new file** | 1.41 ms | 1.55 ms |
| Write over the old file | 0.55 ms | 0.58 ms |

Reuse is the cheapest, and `perf` agrees: in a job of 128 ranks, 28% of all samples were allocating
these files' pages and 10% freeing them. It was not taken, because a file that is reused cannot be
sealed, and a rank that has checked a shard must be sure that it does not change before it is copied
out. It is the first thing to try if the cost has to come down.

## Disk

Every node writes the replicas that it holds, a file each, and reads whatever it can see. On a shared
file system that is three times the writing that is needed. In return no node has to find out which
kind it has, and a damaged file has two other replicas on either kind.

Files are not renamed into place. Each attempt has a new folder, each file is validated by its
checksums, and the atomic step is the creation of an empty commit record. This also makes a fenced node
harmless without a lock: it can only add right bytes to an old folder, or remove what is older than a
version that really was confirmed.

## Cost

128 ranks on 16 local nodes, 4 MiB each; processor time of the whole job, by `/usr/bin/time` around
`mpiexec … recovery 20 1000 4 EVERY 0 FOLDER` (`bench/recovery.cpp`), one run each:

| | Processor time | For each |
|---|---|---|
| No checkpoint | 1.3 s | |
| Ten, in memory | 26.5 s | 2.5 s |
| One, flushed to disk | 6.8 s | 5.5 s |

In 5 s, 32 cores have 160 s. So memory takes 1.6% and flushing every version would make that 3.4%,
which is why the next flush waits twenty times as long as a flush took.

We first compared whole runs with and without checkpoints. On a busy machine that said nothing (16.6
against 24.2 s, then 32.1 against 16.9), and on an idle one little more ([baseline.md](baseline.md)).
`bench/recovery.py overhead --checkpoints 7` now compares the half of each 5 s that holds a checkpoint with
the half that follows. Three runs on an idle 32-core machine, at `ba4d2b2`: **1.6%, 0.7% and 2.0%**, with
standard errors of 0.5 to 0.8. About half of the checkpoints were flushed. One flush of ten ended in a quiet
half, so the first figure is a little low.

## Limits

Partial faults of links and disks have [their own entry](checkpoint-faults.md).

- A rank that needs one block of a remote shard fetches the whole shard.
- In the tests, power loss is the killing of every process, which does not drop the page cache. Real
  power loss was tried [once](real-machines.md).
- A flush that an eviction or a kill cuts short stays on disk until a later one is confirmed. A replica has
  no name until it is complete (`O_TMPFILE`), so only complete ones stay, where the file system can do that.

## A full disk that was reported as a missing folder

The test of a full disk failed once, under the sanitizers. Node 0 ran out of space and removed the failed
version's folder, which the nodes shared. Node 2, being slower, then failed to open a file in it. Watermarks merge
by their maximum, so "node 2: ..." displaced "node 0: ...", and the one warning said "No such file or directory".
No checkpoint was at risk.

We first ranked a failure caused by a missing file below any other. That left one order of events: the consequence could
reach rank 0's node before its cause. Now a failure goes up the tree in the node's report, only the root ends the flush,
with the first reason that it hears, and nodes remove the folder only after that. Going on without a slow disk needs this
too, or one node could remove a version that the root had confirmed.
