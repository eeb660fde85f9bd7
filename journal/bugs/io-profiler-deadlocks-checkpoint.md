# A checkpoint hung in the C library

**Showed** With no fault, a job hung under a preloaded I/O profiler, or if a thread with a waiting signal had been cancelled.

**Found by.** The review of b32fbab.

**Cause** The code that saves called the C library's `open`, `read` and the like. A profiler's versions take a lock that a parked thread may
hold, and a parked thread was cancelled in them.

**Fix** That code makes its system calls directly (`snapshot/image/raw.hpp`).

**Test** `test_a_checkpoint_does_not_wait_for_a_lock_that_an_io_profiler_holds` in `tests/jobs/protected_processes/test_protect_parking.py`, and
`Threads.ACancellationDoesNotTakeEffectWhileTheThreadIsParked`.

**Cost** None.

Reproducers: io-profiler-deadlocks-checkpoint, cancelled-thread-hangs-checkpoint
