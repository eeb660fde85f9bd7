# On one machine, a step succeeded though its output could not be written

**Found by.** A model, testing as a user would.

**Showed.** The table's disk filled up. The status was 0, and the next step finished on half of the rows.

**Cause.** Only the launcher of several hosts looked at the streams' errors.

**Fix.** One class delivers a run's output, for every way of launching. If it fails, so does the step, and no later step runs. See [the design](../script-of-steps.md).

**Cost.** None.

**Test.** `test_a_step_whose_table_has_no_room_fails_and_is_mended_by_its_skip`.
