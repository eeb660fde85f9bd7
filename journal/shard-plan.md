# One plan for each node's shards

## The problem

A node chose one of five tiers for all its images, and if any node needed the folder, all used it. So a node that was 60% full, and whose packed state nearly fitted, wrote all of it to the file server at each checkpoint,
and read all of it back at each rollback. The first checkpoint was judged by its unpacked size.

## The plan

`protocol/checkpoints/shard_plan.hpp` places each shard, from sizes and room alone.

| Question | Options | Chosen, and why |
|---|---|---|
| What overflows | Ranges of bytes, or whole shards | Shards. A restore reads each from one file. With 128 ranks on a node that wastes under 1% of the state, but with one rank it is all or nothing until there is a still segment |
| How nodes agree on the parity | A vote that any node has overflowed, as before; or the longest column that each has room for | The length. With the vote, one node that is a shard too full sends all the others' images to the folder. It travels with the hosts' sizes, only when it changes |
| The size of new memory | Sample it from the agent; fail a try; or have the parked rank count | The rank counts. Samples miss in sparse mappings, and a failed try pauses the job twice and skips a number. It is done only if the guess does not fit beside the old version |
| Ranks that do not fit twice, with a folder | A copy in pages that the kernel may take, written while they run; or a loan | The loan. The copy needed as much spare memory, was confirmed only at the server's speed, and made every rollback read the server. It is gone |

With a folder, the plan leaves room for the parity after two losses. Without, it uses the last byte, as before.

## Still segments in the folder

Each version has a hard link to the segment, made when it is reserved. So the rule for removing files is unchanged (`Watermarks::is_never_restored`), and a file system without links only has the rank write a new segment.

Links alone would repeat [the mistake of 0.3.0](delta-flushes.md): one bad block would spoil every version on disk.

| Option | Outcome |
|---|---|
| Two files, used in turn and read back now and then | Not built. Flushes skip versions, so the newest and its fallback can get the same file. Which is flushed is known only after the next is planned, so it takes three |
| A flush reads the segment, verifies it, and writes a copy for its version alone | Chosen. "On disk" keeps its one meaning, and a flush writes what it would for a segment in memory. No checkpoint waits for it |

A flush may go round a slow or failing disk, since parity covers its part. No parity covers these copies, so it may not go round a node that has yet to make them.

What is left: between two flushes, a damaged segment goes unnoticed, as an image in the folder always has.

## Flushes of the only copy

A flush reads the one copy, and the next checkpoint overwrites it. On a slow server the parked ranks would have waited for the whole flush.

| Option | Outcome |
|---|---|
| Always stop the flush | It starves whenever it is longer than the interval |
| Free each buffer once it is written | The ranks still wait for the last |
| The checkpoint waits while the ranks run, and flushes take a tenth of the time at most | Chosen. By estimate, flushes of 10 minutes cost half a point of goodput at one loss an hour |

A stop or a drain cannot wait, and a flush may begin after a checkpoint was planned. The node then stops its write, and the root flushes the new version at once.
Files of shards have a thread of their own, since a rollback had queued behind the flush to open them.

## Syncs

A rank's file took six syncs by the agent. It takes one now, a kept segment none, and the node three for the folders. One file for each node was not built: the restore expects a shard at the start of its file.

## Counted

`bench/full_nodes.py`, with 8 ranks on each of 18 nodes, 2 spares, and room for 0.6 of the ranks' memory. The figures are shares of that memory. Before, all of the packed state went to the folder.

| | A rank | Packed | Written to the folder at each checkpoint |
|---|--:|--:|--:|
| LAMMPS, five checkpoints | 17 MiB | 0.58 to 0.60 | 0.16 to 0.22 |
| GROMACS, two | 8 MiB | 0.59 to 0.61 | 0.13 |

LAMMPS then lost two nodes, and was restored from its newest checkpoint. Both runs were cut short, so their answers were not compared.

The goal was a tenth, and these runs miss it. A column may be 0.48, so 0.10 to 0.13 must overflow. Ranks this small also make no still segment, and each is planned with 1 MiB of slack, which for LAMMPS is 0.06.
Ranks of hundreds of MiB should have neither cost, but were not run. [Later runs](measuring-real-programs.md#full-nodes) had up to 131 MiB, and compared their answers.

## Wrong guesses

- That a spare could plan like any host. Its vote then waited for its store, which it had never done. It plans only in a job with a folder.
- That a loan needed a limit for each shard. When resting memory woke, the image outgrew its limit while the segment shrank by as much. Only the sum counts now.
- That a kept segment is always a gain. What has changed in it takes room twice, and one job was refused for that until a renewal that never came. A refused plan is now tried again with new segments.
