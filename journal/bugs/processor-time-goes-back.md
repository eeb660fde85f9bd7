# Clocks went back after a rollback

**Showed** `cpu_time`, `clock()` and `getrusage` gave negative intervals across a rollback. On a host that was booted later, so did
`CLOCK_MONOTONIC_COARSE`, and `CLOCK_MONOTONIC` when read by the system call.

**Found by.** The review of b32fbab.

**Cause** A new process has used no processor time, and only the vDSO's precise clocks were shifted.

**Fix** A restored process adds what it and each thread had used (`snapshot/image/processor_time.hpp`). `clock_gettime` is diverted unless
the vDSO makes it for a clock that is shifted afterwards. The coarse clock is shifted too, and the library takes the shift off where it
compares times with its agent's.

**Test** `tests/snapshot/image/clocks_test.cpp`.

**Cost** After a rollback each reading of processor time stops for the tracer, as `getpid()` does, and so takes some microseconds.

Reproducers: processor-time-goes-back, monotonic-clocks-jump
