# A restored worker that ended never released its robust mutex

**Showed.** The rank waited for ever, where it should get `EOWNERDEAD`. The reproducer is `ended-worker-keeps-robust-mutex`.

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** The mutex held the worker's old id, so the kernel passed it over. Only a single thread's `exit` mended that.

**Fix.** Restored relatives stop for the tracer as they end, also by `SIGKILL`. It writes the real id into each mutex on the thread's list. The rank does not stop, since its death takes the whole family back.

**Test.** `test_a_worker_that_ends_abandons_its_robust_mutex` in `tests/jobs/protected_processes/test_protect_kernel_state.py`.

**Cost.** One more stop at the end of each restored relative's thread.

**Left.** A restored process that calls `exec` while it holds such a mutex.
