# A SIGTERM from the job let the scheduler's through

**Showed.** A rank took a `SIGTERM` of the job's own by `sigwait` or from a signalfd. The next, from outside, reached it although it should have been shielded, so its wish to stop could be saved.

**Found by.** Reading the code.

**Cause.** The tracer notes each signal that the job sends, since the sender may be gone when it arrives. Only a delivery to a handler took the note away.

**Fix.** So does taking the signal in those two ways, unless a save does that, and puts it back.

**Test.** `test_a_signal_from_the_job_does_not_vouch_for_the_schedulers`.

**Cost.** None.
