# The last checkpoint on a derived communicator never reached the disk

**Showed.** A program saved on a Cartesian communicator. `tocsin_recover` returned success with no warning, but the next job
resumed from version 1 of 20.

**Found by.** A tester of the core.

**Cause.** The wait for the last flush was skipped unless the checkpoints had been saved on the very communicator that
`tocsin_recover` was given.

**Fix.** It waits whenever that communicator holds all who saved, and their rank 0 warns. Otherwise the last version might never
be completed, as after a recovery with no restore, and it waits for the newest that is committed.

**Test.** `test_the_last_checkpoint_on_a_derived_communicator_reaches_the_disk` in `tests/jobs/checkpoints/test_checkpoint_usage.py`.

**Cost.** Such a job now waits for the disk at its end, like any other.

Reproducers: last-checkpoint-on-derived-comm
