# An ignored signal cut a send short

**Showed.** With no fault, a blocking `send` or `sendmsg`, a long `read` of `/dev/urandom` or a `getrandom` returned with a part done, when a signal came that
the program ignored.

**Found by.** The author of [the fix for `write`](ignored-signal-cuts-threads-write.md) suspected it.

**Cause.** The kernel wakes a traced thread even for such a signal. The tracer could only send a thread back into a call that it traps.

**Fix.** It sends the thread into one that is always trapped, and there puts the rest of the transfer in its place (`snapshot/tracer/detours.hpp`).
Blocking sends are trapped, since another thread may take the signal.

**Test.** `test_ignored_signals_cut_no_other_transfer_short` in `tests/jobs/protected_processes/test_protect_parking.py`.

**Cost.** Two stops for each `sendmsg`, or `send` on a connection, without `MSG_DONTWAIT`. The library's own links always pass that flag.

**Left.** If another thread takes the signal, a read of `/dev/urandom` or one with `MSG_WAITALL` can still be short, and an endless `epoll_wait` can fail with
`EINTR` ([since fixed](ignored-signal-interrupts-thread.md)).
