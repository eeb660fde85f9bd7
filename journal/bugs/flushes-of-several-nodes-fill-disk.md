# The flushes of several nodes filled the program's disk together

**Showed.** Eight nodes shared a small disk with the outputs. Each found room for its own part, the program's writes failed while they all wrote, and it
exited with 0 and records missing. The same happened to one node under a quota that `statvfs` does not show.

**Found by.** A tester of [the first fix](failing-flush-fills-programs-disk.md).

**Cause.** A node knew nothing of the others' parts, and a step of each together was more than the margin.

**Fix.** Where room is scarce, nodes leave claims in the flush's folder and add them up, and write in steps that all fit in half of the margin
(`store/disk/room_check.hpp`). And under `--protect`, whose tracer sees the result of each call, a write that finds no room is held for up to 10 s. If room comes back,
the job rolls back: up to ten times for a version that is not on disk, since a flush fails on node after node, and else once. That goes for the first flush too, and for ignored files on the disk of `--checkpoint-dir`, both of which a tester found left out. An `fallocate` that is refused while the disk has some room causes no rollback: another tester got ten for each node from it. Otherwise the program gets its error: a first attempt rolled back at once, and the undo found no room either.

**Test.** `RoomCheck.*` in `tests/store/folder_test.cpp`, and `test_a_write_that_finds_the_disk_full_is_made_once_more` in `tests/jobs/protected_jobs/test_protect_departures.py`, and `tests/jobs/protected_files/test_protect_full_disks.py`.

**Cost.** On a disk with room for fewer than four versions: one more file for each node in a flush, a few listings, and more calls of `statvfs`. A protected
job with `--checkpoint-dir` whose disk is full for good waits 10 s for its first error.

**Left.** Nothing watches the writes of a program that uses `recovery.h` ([the safe outcome](flush-reaches-hidden-quota.md)). Its write gets a true error, and no checkpoint is harmed.

No way of writing a flush avoids that. Take a limit that shows only by a refusal, and a flush that fits if the limit is high. It takes the room in some order, and does the same
under a lower limit until it is refused. Let that limit be just what it has taken after one of its steps: the disk is then full until the flush has heard of it, and a write of the
program's at that moment fails. So the program must be watched, as `--protect` does, or be stopped for each flush, with its threads and children. The latter ends the background flush that
`recovery.h` promises, and a stalled disk would stall the job.

The moment can only be made shorter. To reserve each part first with `fallocate` was tried, with that case's program. These are the records lost of 2,000, in five jobs each:

| Limit | As it is | With `fallocate` |
|---|---|---|
| A real quota of Btrfs | 2, 0, 0, 0, 0 | 0, 0, 0, 0, 0 |
| A small ext4, hidden from `statvfs` | 2, 1, 1, 1, 8 | 1, 4, 1, 5, 12 |
| A small tmpfs, likewise | 8, 16, 6, 9, 11 | 4, 8, 4, 10, 7 |

The last two take all that there is before they refuse, and NFS 3 has no such call. So it was dropped. `quotactl` would show the quotas of local disks, though
not of NFS or Lustre. It has not been tried, for lack of a kernel with quota formats, or with the quotas of XFS or tmpfs.
Two more ideas fall to the same argument, and were not built. A ballast that is given up at the refusal frees its room only after that moment. And to flush no more after one refusal would spare
the later moments but not the first, and leave the job without checkpoints on disk once there was room again.

Nor does the tracer see an error that a file server gives only to the program's `close`. It does sync each such file through a descriptor of its own, and ends the job if that fails. To repeat
the write was rejected: NFS reports there that *earlier* bytes were lost, and a success would hide that. A version that fits keeps its room, like any other file.

Reproducers: flushes-of-several-nodes-fill-disk, protected-job-loses-records-under-quota, refused-reservation-rolls-back-ten-times-per-node
