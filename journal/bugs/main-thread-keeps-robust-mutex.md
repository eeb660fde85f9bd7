# A main thread that left by `pthread_exit` kept its robust mutexes

**Showed.** The next thread to lock one waited for ever. The reproducer is `main-thread-keeps-robust-mutex`.

**Found by.** A reading of the code before 0.3.0 (model-run).

**Cause.** The library keeps that thread alive, so the kernel never sees its end.

**Fix.** The thread marks its mutexes as abandoned, and wakes a waiter of each.

**Test.** `tests/jobs/mpi/test_main_thread_exit.py`.

**Cost.** None.
