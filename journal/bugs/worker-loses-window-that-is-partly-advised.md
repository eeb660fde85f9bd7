# After a rollback, a worker crashed in a window that was partly advised

**Showed.** A forked worker died of `SIGSEGV` in a shared window of which a part had had `madvise`. The reproducer is `worker-loses-window-that-is-partly-advised`.

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** The window was mapped again only if one of the worker's mappings held all of it, and the advice had split that.

**Fix.** Each piece is matched by its file and offset, and gets its own protection.

**Test.** `test_a_worker_keeps_a_window_of_which_a_part_is_advised` in `tests/jobs/protected_processes/test_protect_workers.py`.

**Cost.** None.

**Left.** A worker still loses a window that its rank has freed.
