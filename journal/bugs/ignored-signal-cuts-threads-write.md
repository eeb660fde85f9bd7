# An ignored signal still ended calls early in a program with threads

**Showed.** With no fault, blocking writes to a pipe returned short under a stream of `SIGWINCH`, and `sigtimedwait` failed with `EINTR`. A tester of the recent
fixes found it.

**Cause.** The call was [mended](checkpoint-stretches-timeouts.md) when its thread stopped for the signal. But another thread may take a signal that is sent to
the process, after it has woken the first.

**Fix.** The tracer also sees these calls return. One that has ended early is at once set to go on, and that is taken back if its thread then stops for a
signal.

**Test.** `test_an_ignored_signal_that_another_thread_takes_ends_no_call_early`, in `tests/jobs/protected_processes/test_protect_parking.py`.

**Cost.** Speed: one more stop for each `epoll_wait` with a timeout, and for each `writev`, or `write` of over 4 KiB, to a pipe, a socket or a device. To a
file, those take one more `statx`.

**Then.** [Other transfers](ignored-signal-cuts-send.md) were still cut short.

Reproducers: ignored-signal-cuts-threads-write
