# A thread that listens passes for a deadlock

**Showed.** `test_a_job_that_is_not_held_up_gets_no_warning[one thread of each rank waits]` failed once: the job was said to be in a deadlock, and then ended well.
With 12 such jobs at once, 3 were warned, and 2 at 5f2b0037. With 40 at once, 17 were.

**Found by.** The check of the promises.

**Cause.** `Engine::block` counted a thread as idle until its own round of progress moved something. Another thread's reduction in shared memory may complete without that,
and the waiting thread's record then stands for the whole rank.

**Fix.** The engine counts the calls that end, and a thread notes its wait only from the last of those on. Of 24 such jobs at once, 13 had been warned; now none of 72 was.

**Test.** The one above, unchanged. Without the fix it fails only in some runs, most readily when many run at once.

**Cost.** One increment for each call that waits, which was not timed. A thread whose tests keep succeeding now hides another's deadlock from the warning.

Reproducers: listening-thread-passes-for-deadlock
