# A rank that read a signalfd was not shielded from SIGTERM

**Showed.** A rank read the scheduler's `SIGTERM` from a `signalfd`, and stopped short. The job ended with status 0 and only part of its steps.

**Found.** The developer who mended [the same hole in `sigtimedwait`](sigwaitinfo-takes-shielded-sigterm.md) found it.

**Cause.** The tracer drops that signal when a thread stops for it, and such a read does not stop. To drop what the read gives would not do either: a program
that had been told by `poll` that a signal was there would then block.

**Fix.** The tracer takes `SIGTERM` out of the descriptor's mask, and puts it back when the job itself sends one to that process. See
`snapshot/tracer/families/signal_descriptors.hpp`.

A tester of that fix found that a `SIGTERM` to a helper lifted the rank's shield for good, since they share the mask. A descriptor that another program has merely left
open is now passed over, and one that a forked helper shares is hidden again once that helper has ended.

**Test.** `test_a_rank_that_reads_a_signalfd_sees_only_the_jobs_own_sigterm` in `tests/jobs/protected_processes/test_protect_parking.py`.

**Cost.** With `--checkpoint-dir`, a `signalfd` does not show a `SIGTERM` that comes from a timer or from an outsider's `sigqueue`.

**Then.** That needs Linux 5.6. On an older kernel [the read is caught instead](deferred-death-by-signalfd.md).

Reproducers: signalfd-takes-shielded-sigterm, helpers-sigterm-lifts-signalfd-shield
