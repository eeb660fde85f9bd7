# A rollback missed a write that another thread had sent elsewhere

**Showed.** One thread wrote through a descriptor while another sought in it, read from it, or closed it and opened the next file. About one such call in three left a byte that no rollback took back.

**Found by.** The outside check of 3982b716, on protected files (model-run).

**Cause.** A write was recorded for the file and the offset that its descriptor had when it stopped. `lseek`, `read` and `close` do not stop.

**Fix.** A write that could hit unsaved bytes first reserves its range by `lseek`, and then runs as a `pwrite` (`reserved_writes.hpp`). An `open` or a `dup` waits while a write through a closed descriptor is under way.
To trap `lseek` and `close` would have missed `read`, and made a loop that closes a million numbers take half a minute. To move the offset through `pidfd_getfd` needs Linux 5.6, and each close of that copy flushes a file on NFS.

**Test.** `test_protect_shared_descriptors.py`, and `test_moved_offsets.py`, which forces the race's order. That covers [`sendfile` and `splice`](rollback-misses-sendfile-after-other-threads-seek.md) too.

**Cost.** Two more stops for each `write` that stops, does not append, and goes to a file from before the checkpoint. One `readlink` for every write that stops. `dup` stops.

**Left.** By reading, another thread's `F_DUPFD`, or an `F_SETFL` that clears `O_APPEND`, is not kept apart from a write.

Reproducers: rollback-misses-write-after-other-threads-seek
