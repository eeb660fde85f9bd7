# An ignored signal cuts short a read of `/dev/urandom`

**Showed.** In a protected program with two threads, a read of 1 MiB came back short under a stream of `SIGWINCH`.

**Found by.** A reading of the fix for [`epoll_wait`](ignored-signal-interrupts-thread.md) (model-run).

**Cause.** An ignored signal wakes a traced thread. If another thread takes it, the tracer learns of that only from a call that it has stopped.

**Fix.** A filter cannot tell this `read` from any other, and to stop them all would slow every program. So under `--protect` the preloaded library looks at a short `read`, `pread`, `readv`, `preadv` or `getrandom`, and reads the rest if it was from an endless device.

**Test.** `stolen_signals_in_reads` in `tests/programs/parking.cpp`. The reproducer is `ignored-signal-cuts-read-of-urandom`.

**Cost.** One more function call for each read. Under `--protect`, one `statx` for a short read of a multiple of 64 bytes, and for any short `readv`.

**Since.** That missed a direct system call and a static command, and [a trap has taken its place](ignored-signal-cuts-direct-read-of-urandom.md).
