# A thread that listens passes for a deadlock (open)

**Showed.** `test_a_job_that_is_not_held_up_gets_no_warning[one thread of each rank waits]` failed once: the job was said to be in a deadlock, and then ended well.
With 12 such jobs at once, 3 were warned, and 2 at 5f2b0037. With 40 at once, 17 were.

**Found by.** The check of the promises.

**Cause**, by reading, and not confirmed. `Engine::block` counts a thread as idle until its own round of progress moves something. Another thread's reduction in shared memory may complete without that,
and the waiting thread's record then stands for the whole rank.

**Fix.** None has been tried.

**Test.** [`listening-thread-passes-for-deadlock`](../../tests/known_bugs/supervision/listening-thread-passes-for-deadlock), which is expected to fail.

Reproducers: the test.
