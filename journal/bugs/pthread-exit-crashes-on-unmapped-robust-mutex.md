# `pthread_exit` crashed on a robust mutex that had been unmapped

**Showed.** A main thread that still held such a mutex got `SIGSEGV` as it left. The reproducer is `pthread-exit-crashes-on-unmapped-robust-mutex`.

**Found by.** The outside check of 42aee232, on processes (model-run). That commit had caused it.

**Cause.** [The walk of its list](main-thread-keeps-robust-mutex.md) used plain loads.

**Fix.** Like the kernel, it stops at a link that it cannot read, and marks only a word with the thread's own id.

**Test.** `tests/jobs/mpi/test_main_thread_exit.py`.

**Cost.** None.
