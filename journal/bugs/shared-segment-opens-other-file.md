# A rank could take another file for its node's shared memory

**Showed.** In unit tests only. A handle that led to a file of another device with the same inode number was mapped for writing. One that led to any other file of the process released its `fcntl` locks. And a low `ulimit -f` killed the process that made a segment.

**Found by.** The outside check of 3982b716, on messaging (model-run), by reading.

**Cause.** `SharedSegment::join` opened `/proc/PID/fd/N` first, and then compared only the inode. With a pid namespace for each rank, that path may be the rank's own. `make` sized its memory by `ftruncate`, which raises SIGXFSZ.

**Fix.** `join` compares device and inode before it opens, and after. `make` fails if the size is over the limit, and its callers go on as for any other failure.

**Test.** `tests/transport/shared_memory/shared_segment_test.cpp`.

**Cost.** One more system call for each segment and rank.
