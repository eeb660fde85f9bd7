# When a file is the same

**Problem.** Four pieces of code judged whether an input was still the file that a rank had read: for open files, for mapped ones, for copies on hosts' own disks, and for closed ones.
Each used samples, times and caps, and each had a known wrong answer: a huge edition with the old time, an overwrite behind the job's own `chmod`, a mapped file over 8 GiB,
the 257th closed input, one first opened after a move. An edit in place before a rollback only got a warning. A fifth guessed whether two ranks had overwritten each other's scratch file.

**Decision.** One judge, `image/file_edition`, with three answers. The handle and a ctime that was already in the past prove "same"; so does the checksum of all the bytes; a limit gives only "unknown", which refuses and names `--same-files`.
The tracer keeps the notes, for each logical node, and they travel in that node's shard. [What users see](../docs/protected-inputs.md).

## Options

Nothing here was built twice. The verdicts come from reading the old code and from the tests, not from timings.

| Question | Chosen | Rejected |
|---|---|---|
| Who judges data files | The tracer: one read for each node, and it knows what the undo has touched | Each process, from its image. That needed two queries to the tracer, and cannot see closed files. Images still judge their own code, since they may fall back on a pinned original |
| When to read | Small files at the open, large ones after the cut, on the worker's thread | In the pause, as before, for up to 2 s a checkpoint. A closed file may also be edited before any checkpoint, and would then never have a checksum |
| Large files on a server | No checksum over 64 MiB. The handle and ctime hold on every client | Reading them. 300 nodes would each read all of a file of which they need a slice |
| The checksum | Of each block of 32 KiB that is not all zeros, with its offset. It can stop and go on, allocates nothing, and skips holes | XXH3 as a stream, which has to be fed a hole's zeros. Holding a huge file open to compare it later went with that |
| A steering file | Exempt once the job has opened it again after a change, which proves that it lives with edits | Exempt if it is opened often. So is a forcing file |
| A closed input at a rollback | Compared only if it was opened since the checkpoint | Comparing all. Users edit the namelist for the next job while one runs |
| Two hosts' ranks at one local path | The first to change the file owns it, and any use by the other ends the job | Letting them take turns, with a checksum of what each had left. It cannot tell a scratch file that is done with from a result |
| Which disks differ | Each node's table of mounts from its first host | The journals' signatures, as before. A shared disk that only one node had used passed for that node's own |

## What went wrong

- We first took a rollback to the job's start for a fresh run, in which a host has one logical node. Under `--protect` nodes move then too, and no checkpoint says which disks they had. Each host now leaves its list in the home journal.
- The stand-in for NFS reports no ctime at all. A stamp that never changes "proved" an edited file the same. A ctime of zero now proves nothing, and the stamp includes the mtime.
- A store through a shared mapping need not move the ctime, so another node's checksum of that file goes stale, and the undo's copy then seems changed. The node that maps it leaves a mark in the journal.
- The first scenarios of a model that had not written the code found two wrong answers. Inputs were noted by their real paths, so `ln -sfn` to another year's forcing passed; the path as given is now noted too. And any file that had only grown passed, so did a setting that was appended to a namelist; now only an open one may grow.
  They also found two needless refusals: the job's own log, which the shell truncates at a resume, and `.git`.
- Without caps, each cut looked at every output that the host had ever written. Now a state carries its version, a removal leaves a state too, and the newest holds at a resume.

## Cost

One rank opened and closed 5,120 files of 4 KiB on ext4, twice. These are µs for each open in three alternating runs, on one core of a busy machine:

| | ccb1789d | Now |
|---|---|---|
| The first open, which now reads the file | 54, 47, 57 | 58, 63, 77 |
| A later one | 39, 38, 52 | 53, 60, 65 |

On a file server each open of an input costs one more look at its attributes, and the first reads it whole, within the limits. That was not measured, nor was the pause, which now reads each process's `maps`.
The notes take about 90 bytes and the path for each input of each logical node, in every checkpoint.

## Left

- Files that a node has written on its host's own disk pinned that host. Up to a limit they are now [carried](carried-files.md).
- At a resume every host reads all nodes' notes, and looks at all closed outputs on the disks that it shares. Each could check its own, and pass on only those that differ; that needs one more exchange before the ranks run.
- Outputs have since got [checksums of their own](output-checksums.md).
