# A step with a wildcard ended the requeued script

**Found by.** A model, testing as a user would.

**Showed.** `rm -f out*.dat` matched the solver's results in the second turn, and so belonged to another job.

**Cause.** The words were compared as the shell had expanded them.

**Fix.** Words that differ only by files that the script's steps have made or removed are the same step, and the stored words are used. See [the design](../script-of-steps.md).

**Cost.** A word that the user adds is taken for a wildcard's if it names such a file.

**Test.** `test_a_wildcard_that_now_matches_a_later_steps_files_is_the_same_step`, and `test_an_edited_argument_is_not`.
