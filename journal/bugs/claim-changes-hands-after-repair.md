# A recovery gave the job's checkpoints to the wrong part

**Showed.** One half of a job kept checkpoints, and the other had been refused. After a repair the other half asked first, and
restored the first one's state with success.

**Found by.** A tester of the core.

**Cause.** The claim named a process, which a recovery may replace, so it was granted anew after each.

**Fix.** Under repair it names a rank of the whole job, and lasts. A shrink divides the job anew, so there a process remembers
that it was refused, and its part stays refused unless it has gained a member that held the series.

**Test.** `test_a_part_that_was_refused_does_not_get_the_series_in_a_recovery` in `tests/jobs/test_checkpoint_usage.py`.

**Cost.** None. Not covered: a second part that first asks after a shrink or a restart, ahead of the holder.

Reproducers: claim-changes-hands-after-repair
