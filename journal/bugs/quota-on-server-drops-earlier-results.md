# A quota made the undo drop the results that it had promised to keep

**Showed.** A listed file had gone, and the job said that it would keep earlier results. One write got `EDQUOT`, and the undo destroyed them all.

**Found by.** A model, testing as a user would.

**Cause.** Any error in keeping a result made the undo give up keeping.

**Fix.** Once a file is known to have gone, results are kept like bytes of unknown origin: the undo waits for room, or ends the job and touches nothing.

**Cost.** Such a rollback waits on a disk that has no room for the copy. `--protect-discard` lets it go on.

**Test.** `test_a_quota_makes_the_undo_wait_and_not_drop_a_result`.
