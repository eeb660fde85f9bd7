# A host whose ranks fit nowhere outstayed SIGTERM for ever

**Showed.** No other host had the descriptors, or the memory, for its ranks. It said that it stayed, and did. Promise 24 says that SIGTERM ends a host in bounded time.

**Cause.** A refusal ended the demand, whether a person or a signal had made it.

**Options.** To leave at once would end a run that a joining host could still save, and that lives if no SIGKILL follows, against promise 25. A scheduler's SIGKILL bounds the stay only where there is a scheduler.

**The rule.** The host tries again after `--outage-timeout`, as every other wait ends. If it is refused again, a job with a folder is saved and stops. Without one, the host leaves as if it had crashed, just after a checkpoint.
The bound is that timeout and two drains.

**Test.** `test_a_host_whose_ranks_fit_nowhere_ends_at_the_outage_timeout` in `tests/jobs/protected_jobs/test_protect_preemption.py`.

**Left.** A host that joins meanwhile does not bring the second try forward.
