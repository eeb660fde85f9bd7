# A kill ended an ordinary user's job, if it fell while the tracer examined a write

**Showed.** On Linux 6.1, a rollback ended the job with "cannot examine /proc/313/fd/6: Permission denied". The rank was a healthy one, which the rollback itself had killed.

**Found by.** The outside check of a61e0e5b, on clients (model-run).

**Cause.** That kernel gives `/proc/PID/fd` to root once a dying process has dropped its memory. The tracer took the error for a process that it may not watch.

**Fix.** No error about a thread's own entries in `/proc` ends the job if that thread has no memory left.

**Test.** `test_dying_callers.py`, which forces the kill and that kernel's answer.

**Cost.** None.

Reproducers: kill-of-writing-rank-ends-users-job
