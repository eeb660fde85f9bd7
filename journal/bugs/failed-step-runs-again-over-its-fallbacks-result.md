# A failed step ran again over its fallback's result

**Found by.** A model, testing as a user would.

**Showed.** In `try || retry`, a requeue ran `try` again. It cleared the result of `retry`, which was then skipped.

**Cause.** Only a success was recorded.

**Fix.** A step's record holds its status. A failure that later steps have gone on from is repeated without running anything. See [the design](../script-of-steps.md).

**Cost.** To try such a step again, the later steps' folders must be removed.

**Test.** `test_a_script_of_steps_leaves_what_the_plain_script_does`.
