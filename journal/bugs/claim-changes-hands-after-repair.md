# A recovery gave the job's checkpoints to the wrong part

**Showed.** One half of a job kept checkpoints, and the other had been refused. After a recovery the other half asked first, and
restored the first one's state with success.

**Found by.** A tester of the core. Another broke the first fix with a shrink that moved the border between the halves.

**Cause.** The claim named a process, which a recovery may replace, so it was granted anew after each.

**Fix.** Under repair it names a rank of the whole job, and lasts. A shrink divides the job anew, so there each process remembers
whether it was refused. A part with such a member needs the first survivor of the last holder.

**Test.** `test_a_part_that_was_refused_does_not_get_the_series_in_a_recovery` in `tests/jobs/checkpoints/test_checkpoint_usage.py`.

**Then.** A second part that first asked after a restart, ahead of the holder, got its state. Under repair the claim now outlasts restarts
(`test_a_second_part_does_not_get_the_series_by_asking_first_after_a_restart`).

**Cost.** None. After a shrink, a second part that has never asked cannot be told from one part whose border has moved. Whichever asks later is refused.

Reproducers: claim-changes-hands-after-repair, claim-changes-hands-after-shrink
