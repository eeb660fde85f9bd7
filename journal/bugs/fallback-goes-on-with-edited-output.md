# A fallback went on with a closed output that had been edited

**Showed.** A job whose rollbacks all crashed went back to an older checkpoint, gave up the newest, and appended to the edited file, with status 0.

**Found by.** A model, testing as a user would, just after [closed outputs were packed](../closed-outputs.md). 2543c105 does not have it.

**Cause.** Only a resume's inquiry looked for touched outputs. A fallback within one job has none, and so compared no closed output.

**Fix.** The check of what has been used since the older checkpoint looks for them itself. An ordinary rollback does not come there.

**Test.** `test_nor_does_it_go_back_over_an_edit_of_an_output_that_was_closed` in `test_protect_fallbacks.py`.
