# A rollback took back an edit of a file that the job had since rewritten

**Showed.** The user changed a setting in a state file, and the job read it and wrote the file again. After a kill the old setting was back, with nothing kept or said.

**Found by.** The outside check of 3982b716, on protected files (model-run).

**Cause.** A node saved each old byte once, and the undo judged only the present bytes, which had the hash of the job's later write.

**Fix.** A node saves blocks again if somebody may have changed them (`possible_edits.hpp`). On a local disk the file's time shows that. On a file server, a small file is compared with the node's latest writes each time that the job comes back to it.
The undo compares every later save with all nodes' hashes, and keeps and reports what does not match.

**Test.** `test_overwritten_edits.py`.

**Cost.** Rewriting a small file on NFS takes three or four more calls. Files of up to 64 KiB are saved by blocks of 4 KiB.

## Large and busy files

Those were left out at first. The second fix saved a node's parts again after a pause in which the time had moved, up to four times and up to 64 MiB. Beyond either cap the edit was lost, and so was any while the job was busy.

**Rule.** A node knows the hashes of what it has left (`own_bytes.hpp`). Where the time has moved or cannot tell, it reads what a write or a truncation is about to replace, and saves only what differs. A cap can only make it forget a hash, and then it saves.
A rank's write that goes back over its own blocks stops for that look, unless the disk is local and the file's time is as the rank has left it.
The undo always judges the saved bytes that their node has overwritten. A fold keeps the hashes that this needs, and what cannot be proven is kept.

| Other way | Against it |
|---|---|
| Save every block that is rewritten | The log would grow with each pass over a file |
| Read through the client's cache | It hides an edit. And NFS writes back the whole of a page that it has read, over other hosts' bytes |
| Look before every write below the file's end | Ranks that fill a file together write into holes |

**Cost.** Appends, and one process's rewrites on a local disk, cost what they did. On a file server, a second write of the same bytes between two checkpoints now stops and reads them, and so does a truncation.
With `file_calls 2000 append overwrite overwrite` on an overloaded machine, that second write of 4 KiB took 891 to 998 µs on the tests' FUSE server, against 48 to 362 before. On a local disk it took 6 to 11, against 5 to 7.
A rank's write below its own highest one stops there too, even into a hole. A rewrite of a part of a block read its bytes before too. Hosts that rewrite their own parts no longer copy them. A host that truncates what others have written copies that each time, and no longer only the first.
A scattered first write into a large old file saves 4 KiB, and not 512 bytes. The hashes take 16 bytes for each block, and 64 MiB at most.

## On real NFS

These are all calls of a job to an NFS 4.2 server in the guests, with one rank on each of two clients, and one run each. About 450 are for its start and end.

| Each rank | With no look | As first built | Now |
|---|---|---|---|
| Writes its file of 1 MiB five times in place, by 8 KiB | 642 | 5,751 | 3,305 |
| The same, but truncates it first | 758 | 789 | |
| Appends 200 blocks, and rewrites a header of 4 KiB after each | 522 | 2,893 | 2,107 |
| The same, with a header of 96 bytes | 2,104 | 2,843 | 2,286 |
| Writes its stripes of one file three times with MPI-IO | 1,647 | 1,842 | 1,440 |
| Fills holes of one file | 1,276 | 1,096 | |
| Runs `bench/writers/tiles.c`, with netCDF | 1,136 | 1,197 | |

Each look opened the file again and asked for its status. It now reads through the descriptor that the burst has anyway.
What remains for each rewrite is one `READ`, and one `WRITE`, since that read makes the client flush. To read ahead would save both, but lose an edit that comes in between.

The look also ended a job that rewrote a file of mode 0200, even on a local disk. Such a file is now passed over, unless there is a sign of an edit (`test_a_file_that_may_not_be_read_can_be_rewritten`).

**Left.** [Two cases in which the look would slow ordinary jobs](../limits.md#an-edit-that-the-job-overwrites).

Reproducers: rollback-reverts-users-edit-of-rewritten-file
