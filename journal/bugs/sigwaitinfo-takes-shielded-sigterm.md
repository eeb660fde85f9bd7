# A rank that polled for SIGTERM was not shielded from it

**Showed.** A rank took the scheduler's `SIGTERM` by `sigtimedwait` with a null `info`. Its wish to stop was saved, and the resumed job ended early with status
0. A tester of the recent fixes found it.

**Cause.** The tracer learns a signal's sender from that argument.

**Fix.** The tracer lends such a call a buffer below the thread's stack pointer.

**Test.** `test_a_rank_that_waits_for_sigterm_with_no_siginfo_is_shielded_too`, in `tests/jobs/protected_processes/test_protect_parking.py`.

**Cost.** None.

Reproducers: sigwaitinfo-takes-shielded-sigterm
