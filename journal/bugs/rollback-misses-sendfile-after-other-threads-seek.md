# A rollback missed a `sendfile` that another thread had sent elsewhere

**Showed.** Fifty calls of one byte overlapped another thread's `lseek`, and 46 bytes outlasted the rollback. `splice` and `copy_file_range` did the same.

**Found by.** [A reading of the manual's caveats](../checks/caveats.md) (model-run).

**Cause.** The call was recorded for the offset that its descriptor had when it stopped, and the kernel then read that offset again.

**Tried first.** Such a call saved the whole file, if the program had threads or a near relative had the file open. That took a few reads of `/proc` for each call, and made an edit anywhere in the file end the job at a rollback.
It left out files of over 256 MiB and distant relatives. To trap `lseek` and `close` instead would make a seek with a write take about 150 µs in place of 12, and would still miss a `read`.
To reserve the range, as [a `write`](rollback-misses-write-after-other-threads-seek.md) does, cannot work, since `cp` asks for far more bytes than it gets.

**Fix.** No call that could hit unsaved bytes runs at its descriptor's offset (`reserved_writes.hpp`). `splice` and `copy_file_range` get a pointer to the recorded offset.
`sendfile` takes none, so its thread reads into a buffer and makes a `pwrite`. An `lseek` then sets the offset. The kernel takes no lock on the offset for these three either, so a race ends as it could unprotected.
Nobody has to know who shares the offset, and the search for them is gone.

**Test.** `tests/snapshot/files/test_moved_offsets.py`, which stops the tracer between the record and the call, and seeks then.

**Cost.** Only for a file from before the checkpoint that has unsaved bytes. Each is one run, on a busy machine:

| Call | Stops before | After | Time before | After |
|---|--:|--:|--:|--:|
| `copy_file_range` of 64 KiB | 2 | 4 | 0.66 ms | 0.33 ms |
| `sendfile` of 64 KiB | 2 | 12 | 0.47 ms | 0.56 ms |
| `sendfile` of 128 MiB | 2 | 136 | 167 ms | 235 ms |

**Edges.** A comparison of thirty odd calls with the kernel's showed five differences. A negative count and `/dev/null` now run as they are, since they write nothing.
A short write is followed by another, which raises `SIGXFSZ`. After `EINVAL` the pieces shrink to the kernel's 64 KiB, so with `O_DIRECT` only an unaligned last one fails.

**Left.** A copy onto an overlapping range of the same file leaves other bytes, since the kernel writes from the very pages that it changes. To let it run as it is would bring the race back.

Reproducers: rollback-misses-sendfile-after-other-threads-seek, sendfile-makes-far-edit-end-the-job, rollback-misses-sendfile-on-renumbered-descriptor, rollback-misses-sendfile-into-large-file
