# Every step failed in a rootless container

**Found by.** A model, testing as a user would.

**Showed.** The transcript could not be written: "Too many levels of symbolic links".

**Cause.** It was opened by a path through `/proc/self`, whose links belong to nobody in a user namespace.

**Fix.** It is opened through the folder's descriptor. See [the design](../script-of-steps.md).

**Cost.** None.

**Test.** `test_a_step_runs_in_a_user_namespace`.
