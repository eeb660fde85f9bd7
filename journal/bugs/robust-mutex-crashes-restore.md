# A robust mutex crashed a restored rank

**Showed** A main thread that used a robust mutex of its own got `SIGSEGV` at most restores.

**Found by.** The review of b32fbab.

**Cause** Its list of robust mutexes led to the liveness lock on the board, which is mapped again only after the threads go on.

**Fix** In a protected rank a thread of the library's holds the liveness lock.

**Test** `test_a_restored_thread_can_lock_a_robust_mutex` in `tests/jobs/protected_processes/test_protect_limits.py`.

**Cost** One more idle thread in each protected rank.

A main thread that leaves has [a page of its own](main-thread-exit-is-death.md).

Reproducers: robust-mutex-crashes-restore
