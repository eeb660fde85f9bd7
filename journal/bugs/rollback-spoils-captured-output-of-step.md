# A rollback put repeated lines into a step's table

**Found by.** A model, testing as a user would.

**Showed.** After one killed rank the table had a row twice, and the next step's sum was wrong.

**Cause.** A step's captured output was treated as a log.

**Fix.** Each piece of a transcript names the checkpoint that it follows. At the step's end, a file that only the step has written is cut back, and gets what no rollback has voided. A pipe cannot be, so the step ends with 85, and its skip is exact. See [the design](../script-of-steps.md).

**Cost.** A script with `step | …` needs one more run after a rollback that repeats output.

**Test.** `test_a_script_of_steps_leaves_what_the_plain_script_does`.
