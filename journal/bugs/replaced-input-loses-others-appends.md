# What somebody else wrote during an undo was lost

**Showed.** An input that a frozen node had locked was replaced by a copy, and lines that were appended to it meanwhile were gone, with status 0. A tester of
the recent fixes found it. Any file that was changed between the audit and its turn in the undo fared the same.

**Cause.** Files were examined only once, before the undo began.

**Fix.** The undo compares each file with what the audit saw when it first touches it, and again just before a copy takes its name. An input with a shared lock
is then left in place, and any other file ends the job, named. After it has replaced a locked file, the undo looks for a writer that still has the original. If
that has written, the original is saved beside the copy, and the job ends, naming both.

**Test.** `test_a_change_in_the_course_of_an_undo` and `test_an_append_to_a_locked_input_while_it_is_being_replaced`, in
`tests/snapshot/files/test_others_changes.py`.

**Cost.** An undo makes one more look-up for each name, and goes through `/proc` for each locked file that it replaces.

**Left.** Nothing can keep other programs out, so a write in the very moment of a file's restoring is not noticed. Nor is one during the undo to a file that a
lost node was writing, since that node may be its author.

Reproducers: replaced-input-loses-others-appends
