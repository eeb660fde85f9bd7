# A thread that was only slow to stop ended a protected job

**Showed.** A job of 128 ranks on each of 3 nodes, with no fault, on a machine with 20 runnable threads for each core, ended with
"--protect cannot save this job: rank 321 has a thread that does not stop for a signal". A thread that a stalled file server holds
while the main thread goes on does the same.

**Found by.** A developer, in a run of that job.

**Cause.** A thread that had not parked within 5 s was an obstacle like a child or a socket, and one that is met again and again
while the program goes on ends the job. But this thread had only waited for a core or for the tracer.

**Fix.** The obstacle counts as lasting only if the thread has had its chance: it sleeps with the signal blocked, or runs without
taking it. Any other puts the checkpoint off, and the wait is named.

**Test.** `test_a_thread_that_is_slow_to_stop_only_puts_checkpoints_off` in `tests/jobs/protected_processes/test_protect_parking.py`, which fails on
the old code. The test after it shows that a thread which blocks the signal still ends the job.

**Cost.** A try that fails in this way takes 0.1 s longer. A job whose thread never leaves the kernel runs on without checkpoints,
and says so.

Reproducers: none but the test
