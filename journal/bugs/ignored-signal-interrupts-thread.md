# An ignored signal interrupted an endless `epoll_wait`

**Showed.** In a protected program with two threads, the call failed with `EINTR` under a stream of `SIGWINCH`. The reproducer is `ignored-signal-interrupts-thread`.

**Found by.** A reading of the code before 0.3.0 (model-run).

**Cause.** An ignored signal wakes a traced thread. If another thread takes it, the tracer learns of that only from a call that it has stopped.

**Fix.** An endless `epoll_wait`, and a receive with `MSG_WAITALL`, stop too.

**Test.** `stolen_signals` in `tests/programs/parking.cpp`.

**Cost.** Two stops for each such call of the program.

**Left.** A long read of `/dev/urandom` could be cut short in the same way, and was [fixed later](ignored-signal-cuts-read-of-urandom.md).
