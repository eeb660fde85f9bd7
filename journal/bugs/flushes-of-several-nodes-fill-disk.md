# The flushes of several nodes filled the program's disk together

**Showed.** Eight nodes shared a small disk with the outputs. Each found room for its own part, the program's writes failed while they all wrote, and it
exited with 0 and records missing. The same happened to one node under a quota that `statvfs` does not show.

**Found by.** A tester of [the first fix](failing-flush-fills-programs-disk.md).

**Cause.** A node knew nothing of the others' parts, and a step of each together was more than the margin.

**Fix.** Where room is scarce, nodes leave claims in the flush's folder and add them up, and write in steps that all fit in half of the margin
(`store/room_check.hpp`). And under `--protect`, whose tracer sees the result of each call, a write that finds no room is held for up to 10 s. If room comes back,
the job rolls back: up to ten times for a version that is not on disk, since a flush fails on node after node, and else once. That goes for the first flush too, and for ignored files on the disk of `--checkpoint-dir`, both of which a tester found left out. An `fallocate` that is refused while the disk has some room causes no rollback: another tester got ten for each node from it. Otherwise the program gets its error: a first attempt rolled back at once, and the undo found no room either.

**Test.** `RoomCheck.*` in `tests/store/folder_test.cpp`, and `test_a_write_that_finds_the_disk_full_is_made_once_more` in `tests/jobs/test_protect_departures.py`, and `tests/jobs/test_protect_full_disks.py`.

**Cost.** On a disk with room for fewer than four versions: one more file for each node in a flush, a few listings, and more calls of `statvfs`. A protected
job with `--checkpoint-dir` whose disk is full for good waits 10 s for its first error.

**Left.** A limit that nothing shows can be found only by reaching it, and nothing watches the writes of a program that uses `recovery.h`
(`tests/known_bugs/store/flush-reaches-hidden-quota`). Nor does the tracer see an error that a file server gives only at `close`. To repeat
the write was rejected: NFS reports there that *earlier* bytes were lost, and a success would hide that. `quotactl` would show the quotas of local disks, though
not of NFS or Lustre. It has not been tried, for lack of a kernel with quotas. A version that fits keeps its room, like any other file.

Reproducers: flushes-of-several-nodes-fill-disk, protected-job-loses-records-under-quota, refused-reservation-rolls-back-ten-times-per-node
