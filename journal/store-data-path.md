# The store's data path: a worker for each core, each byte once, and only what has changed

## The problem

With every core busy, release 0.2 took 8 to 34 sends to confirm a checkpoint. A **send** is all ranks sending their state once over plain TCP.
One thread a node did all the work, at a niceness of 5, and twice the state crossed the wire whatever had changed.

## The roofline

Core-seconds a GiB, in blocks of 256 KiB, on one core of a virtual AMD EPYC with AVX-512. One sample each:

| | | | |
|---|--:|---|--:|
| Plain TCP on loopback, both ends | 0.74 | Copy, memory to cache | 0.050 |
| XXH3 from memory | 0.066 | Copy, cache to memory | 0.079 |
| XXH3 in the cache | 0.016 | Compare two equal blocks in memory | 0.10 |
| Add a block to P and Q, in the cache | 0.031 | A fresh buffer: `fallocate`, and then its first write | 0.58, 0.56 |

So the wire is nearly everything, and a hash is nearly free while its block is in the cache. On 8 nodes, 1.17 states must cross the wire (0.86). The shard's
checksum, the frames' checksums, the arithmetic and storing the parity add 0.16. That is 1.0 core-seconds a GiB, or 1.4 sends, where 0.2 took 1.7.
A worker that shares its core evenly with a busy rank needs twice that time. So 3 sends, with the pause in them, is at the limit.

## The steps

`bench/checkpoints.py`, 1 GiB in all, on 4 cores of a machine whose load average reached 150. Each figure is the median of one job's steady versions. Trust the bytes and the processor time.

| 8 nodes of one idle rank | Wire, in states | Core-seconds a GiB |
|---|--:|--:|
| Before | 2.01 | 1.73, 1.79, 1.64 |
| Workers alone | 2.01 | 1.60, 1.71, 1.58, 1.51 |
| And each byte once | 1.17 | 0.92 |
| And with 70% changed, on uneven ranks | 0.88 | 1.06 |
| And with 30% changed | 0.35 | 0.48 |

Workers alone save little processor time. With busy ranks they took two nodes of two from 4.0 and 4.2 sends to 2.3, 2.5 and 2.6, and four nodes of one,
which have no second core to use, from 5.7 and 6.9 to 4.9, 4.9 and 5.6.

With all steps, one job each and 512 MiB in all. The newer build also has a shorter pause, which is in these times:

| | Before | After | Goal |
|---|--:|--:|--:|
| Sends to confirm, 4 nodes of one busy rank | 7.8 | 5.1 | 3 |
| Seconds of steps lost there | 0.29 | 0.21 | A third |
| Sends to confirm, 8 nodes of one idle rank | 5.9 | 2.1 | |
| A node's loss there, over a copy and a send | 4.7 | 2.0 | 2 |

The last two rows flatter the change: the send took 0.11 s in the first job and 0.20 in the second. The goals are for 32 busy ranks on an idle machine, which was not measured.

## Workers

| Weighed by reasoning | |
|---|---|
| One thread for the sockets, and a pool for hashes and arithmetic | TCP is most of the cost, and would stay on one core |
| A thread for each peer | Two nodes would have one connection, and a sum would cross cores |
| **A thread for each core, with its own connections** | A block stays in one cache. It costs descriptors, so `ulimit -n` caps the count |

Blocks go to the least loaded worker, not in fixed shares, since a worker beside a busy rank may run at half the speed of another.
The niceness went: coupled ranks all wait for the one that is delayed, so a lower priority saves them nothing and only confirms later.
A fixed window of 2 MiB cannot feed many workers, and a large one would fill a slow port's queue. It now follows the round trip.

Workers hold no references to buffers. They read inside a gate that the server's thread closes for each change. With references, a preempted worker could keep
a dropped buffer alive, and the next reservation would fail under a tight limit. For the same reason a lane is copied into its frame, at 0.05 core-seconds a GiB:
a frame that pointed into the shard would pin it until it was acknowledged. That copy [proved far dearer](zero-copy-send.md) with all cores at work.

The checksum of a whole parity was a serial pass at the end. Only a flush needs it, so the disk's thread now computes it. No stored format has changed.

## Each byte once

The holder of P gathers a block's k lanes, computes both parities, and passes Q on: k + 1 blocks in place of 2k. The holder of Q asks for each block, so one
window bounds the whole path. [We had rejected gathering](erasure-coding.md) because a holder would have to track contributions across restarts. It need not:
it forgets a block that breaks, and the block is asked for again. Rebuilds stay chains, since gathering would take a whole group's data through the spare's link.

Groups of under six nodes miss the goal of 1.25 states: 1.33 on five, 1.5 on four, and 2 on three, which keep copies.

## Only what has changed

| Weighed by reasoning | |
|---|---|
| A map from the rank, made while it copies | It is relative to the buffer's old contents, two versions back, and every writer would need the code |
| Comparing blocks' hashes | Not a proof |
| **`memcmp` with the committed version, on the workers** | A changed block ends the comparison at once, so a state that is all new pays almost nothing |

Parity from differences has a hazard that full parity lacks: one flipped bit in an old shard or an old parity would pass into every later version, unseen until a rebuild.
So each 64 KiB of both has a checksum, taken while it is in the cache, and old bytes are verified as they are used. Any mismatch has that parity computed in full.
`tests/store/data_path_test.cpp` damages both, and asserts the blocks on the wire.

## Not done

- A shard is hashed whole by one worker, changed or not, and an unchanged block of parity is still copied to its new buffer.
- A shard that changes its size shifts the rest of its column. Fixed places would need a new format on disk.
- A round trip includes the wait for a core, so on a machine with far more threads than cores the window may stay at its least.
- Nothing was measured on a real network. The target of 25 ms is a guess, and the fabric is not used.

## The rules as built

A node hashes, codes and sends on one worker thread for each of its cores, up to 64, at the ranks' priority. Each worker has its own connections,
and needs 320 of the agent's `ulimit -n`. Shards of up to 256 KiB start none. A rebuild uses the same workers.
If eight or more ranks share each core, their niceness is raised until together they weigh as much as one worker.

| What crosses the wire | In states |
|---|--:|
| Parity in a group of n nodes: each block once, and then one of its two parities | 1 + 1 / (n - 2) |
| Copies | 1 for each |
| A block of 256 KiB that is the same as in the last confirmed version | 0 |

Blocks are compared byte by byte, at their offsets among all of a node's shards. So a shard that changes its size makes the later shards of its node count as changed. Still segments come first.
The first version after a resume is sent whole, and so is one whose predecessor was [written behind](../docs/sizing.md#one-copy).

The connections are marked as bulk traffic (DSCP CS1). A node asks for 2 MiB at a time, or one block from each node of its group if that is more, and for more only
while the answers come within 25 ms. So it cannot fill a deep queue. A connection that breaks, or corrupts a frame, goes on from that frame.
A save or a restore that has lasted 3 s says on standard error how much remains, at doubling intervals. A later one does so only once it has lasted twice as long as the last. Of the flushes to disk only the first does,
and those that something waits for; the [event log](../docs/events.md) has all.
