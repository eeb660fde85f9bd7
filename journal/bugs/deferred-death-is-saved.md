# A rank that had resolved to die was saved

**Showed** A rank's handler of `SIGTERM` only set a flag, and the rank killed itself at the end of its step. A checkpoint in between replaced
the good one, every restore died again, and the job ended.

**Found by.** An attack on an earlier fix, or a check of the promises.

**Cause** Once the handler has returned, nothing tells such a rank from a healthy one.

**Fix** A process that has been given `SIGHUP`, `SIGINT`, `SIGQUIT` or `SIGTERM` from outside the job, or has taken one by `sigwait`, is never saved again. It has
`--stall-timeout` to end in its own way. After that the next checkpoint kills it instead, and the job goes back to before the signal. Keeping the
older version would have needed twice the memory for as long as the rank lived, and a wait alone would still lose to a longer step.

**Test** `test_a_rank_that_has_been_asked_to_end_is_not_saved` and `test_a_rank_that_outlasts_a_request_to_end_goes_back_to_before_it` in
`tests/jobs/protected_processes/test_protect_parking.py`.

**Cost** A program that handles such a signal and runs on goes 30 s without a checkpoint, and then through a rollback, which undoes what it did
on the signal. `SIGUSR1` and `SIGUSR2` are not affected.

**Left** A program that resolves to die for another reason, such as `SIGUSR1`, is still saved, as is one with a bug that strikes later.

Reproducers: deferred-death-is-saved
