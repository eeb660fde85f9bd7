# A script of steps could not go on from its backup

**Found by.** A model, testing as a user would.

**Showed.** The second step was refused, since the skip of the first had made that step's folder look like a later run's.

**Cause.** The search for later files did not know steps' folders.

**Fix.** It passes over them, and a refilled file gets its old time back. See [the design](../script-of-steps.md).

**Cost.** None.

**Test.** `test_a_script_goes_on_from_its_backup`.
