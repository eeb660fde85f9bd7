# What a profiler gives a thread did not come back

**Showed** An open `/proc/thread-self/stat`, or a timer on a thread's named clock, ended the job at its restore. A timer on
`CLOCK_THREAD_CPUTIME_ID` counted the main thread's time, and `membarrier` failed. An instant on `CLOCK_BOOTTIME` was shifted as if it were on
`CLOCK_MONOTONIC`, and one in processor time not at all.

**Found by.** The review of b32fbab.

**Cause** Files and clocks were restored under the thread's old id, or before the thread was there. `/proc` does not say which thread made a timer.

**Fix** The restored process opens such files once its threads run (`snapshot/image/thread_files.hpp`), names clocks by the new ids, and registers
again for its barriers. The tracer names the caller in a `timer_create` for its own clock. A deadline is shifted by its own timer's clock.

**Test** `test_a_thread_keeps_its_files_in_proc_its_timers_and_its_barriers` in `tests/jobs/protected_processes/test_protect_limits.py`, and
`Clocks.ADeadlineIsShiftedLikeItsOwnClock`.

**Cost** `timer_create` stops for the tracer. After a rollback, so does a sleep until an instant, or the setting of a timer to one.

Reproducers: thread-state-not-restored
