# An unfinished step resumed though an earlier one had run again

**Found by.** A model, testing as a user would.

**Showed.** It gave the old mesh's result, with status 0.

**Cause.** Only finished steps had predecessors.

**Fix.** A step records them when it begins, and a resume is judged as a skip is. See [the design](../script-of-steps.md).

**Cost.** None.

**Test.** `test_so_is_one_that_has_stopped`.
