# The notice of a skip landed in the step's log

**Found by.** A model, testing as a user would.

**Showed.** With `>log 2>&1`, the log changed in each run, and a later step that had read it was refused.

**Cause.** The notice went to standard error, whatever that was.

**Fix.** A skip says nothing into a stream that was made for the step, or into a file that it has refilled. See [the design](../script-of-steps.md).

**Cost.** Such a log does not show the skip.

**Test.** `test_a_script_of_steps_leaves_what_the_plain_script_does`.
