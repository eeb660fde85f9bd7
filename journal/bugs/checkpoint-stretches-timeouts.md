# Checkpoints and ignored signals stretched waits, and cut writes short

**Showed** With no fault, an `epoll_wait` or `sigtimedwait` of 8 s took 14. Under a stream of ignored signals it never ended, and a `write` to a
full pipe returned with a part done.

**Found by.** The review of b32fbab.

**Cause** The kernel tells nobody when such a wait began, so it was begun again. And it wakes a traced thread even for a signal that is ignored.

**Fix** The start of such a wait stops for the tracer, which notes the time. It tells the park signal's handler, and shortens a wait that it
restarts itself. After an ignored signal it sends a writer back for the rest (`snapshot/tracer/woken_calls.hpp`).

**Test** `test_a_checkpoint_does_not_stretch_a_timeout` and `test_ignored_signals_neither_stretch_a_wait_nor_cut_a_write_short` in
`tests/jobs/protected_processes/test_protect_parking.py`.

**Cost** Each `sigtimedwait` of a protected program, and each `epoll_wait` with a timeout, takes some microseconds more. The library's own waits are exempt.

**Then** An ignored signal could still [cut a `send` short](ignored-signal-cuts-send.md).

Reproducers: checkpoint-stretches-timeouts
