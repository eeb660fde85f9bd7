# Running a step again after a full disk left a torn line

**Found by.** A model, testing as a user would.

**Showed.** The missing lines were added straight after the fragment, so one row was a wrong number.

**Cause.** Only whole lines were counted.

**Fix.** A step's file gets nothing after a failed write, so it holds a prefix of the output, and the skip adds the rest. See [the design](../script-of-steps.md).

**Cost.** Such a file is not live from then on.

**Test.** `test_a_step_whose_table_has_no_room_fails_and_is_mended_by_its_skip`.
