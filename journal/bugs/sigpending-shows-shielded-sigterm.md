# sigpending showed the scheduler's SIGTERM

**Showed.** A rank that kept `SIGTERM` blocked, and looked at each step whether it had come, saw the scheduler's. It could stop short with status 0, or be saved
with that wish.

**Found by.** The author of [the fix for `signalfd`](deferred-death-by-signalfd.md), by asking how else a signal can be seen.

**Cause.** `sigpending` was not trapped.

**Fix.** It is. The tracer takes an outsider's `SIGTERM` out of its result, and notes any other request to end that it shows.

**Test.** `test_a_rank_that_only_looks_for_a_pending_sigterm_is_shielded_too` in `tests/jobs/protected_processes/test_protect_parking.py`.

**Cost.** Two stops for each `sigpending`.
