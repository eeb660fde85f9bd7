# Thread-local storage used up the library's stacks

**Showed** With no fault, 3 MB of threadprivate data under `ulimit -s unlimited` ended a protected job at its start.

**Found by.** The review of b32fbab.

**Cause** The C library takes a thread's local storage out of its stack, and the default stack is then 2 MiB.

**Fix** Every thread that the library starts in a rank gets the default stack, or 2 MiB if that is more, plus the storage
(`base/detached_thread.hpp`).

**Test** `test_thread_local_storage_leaves_the_librarys_threads_their_stacks` in `tests/jobs/protected_processes/test_protect_parking.py`.

**Cost** None.

Reproducers: threadprivate-arrays-crash-checkpoint-thread
