# A step was skipped though an earlier step that fails had run again

**Found by.** A model, testing as a user would.

**Showed.** The script accepted the solver's status 2. After a new solve, the old report stayed.

**Cause.** A step that had failed was nobody's predecessor.

**Fix.** Any step that has ended is one. See [the design](../script-of-steps.md).

**Cost.** None.

**Test.** `test_a_step_is_stale_once_an_earlier_one_that_fails_has_run_again`.
