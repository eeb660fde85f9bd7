# `tocsin await` failed for the table of a step that had succeeded

**Found by.** A model, testing as a user would.

**Showed.** It said that the file was not from a run that has finished.

**Cause.** The nodes noted the run's end before the launcher's last write.

**Fix.** The launcher notes it again, once it has delivered all output. See [the design](../script-of-steps.md).

**Cost.** None.

**Test.** `test_a_table_that_a_skip_has_refilled_is_released`.
