# A skipped step's last line was lost if it had no newline

**Found by.** A model, testing as a user would.

**Showed.** Its `2` was taken for printed, since a new step had printed `12`.

**Cause.** An unfinished line was looked for anywhere in the file.

**Fix.** A part counts as there only if the file has its bytes in its place, or all its lines. See [the design](../script-of-steps.md).

**Cost.** None.

**Test.** `test_a_line_without_an_end_is_not_taken_for_part_of_another`.
