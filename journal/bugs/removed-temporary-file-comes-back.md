# A temporary file that a step had removed came back

**Showed.** The skip of an earlier step put its file back in `$TMPDIR`. A later step had removed it, and did not again after a crash of its job, or on another host than the launcher's.

**Found by.** A model, testing as a user would.

**Cause.** Only the launcher noted removals, when the step stopped or ended. A node forgot any path that it had removed.

**Fix.** A node remembers the removal of an earlier step's file. So each checkpoint has it, and so does the node's archive. A resume or a skip removes the file again, if it has the earlier step's contents.
A mark in the folder at each checkpoint would not do: it is written while the ranks run on, and could speak of a removal after the cut.

**Test.** `test_a_temporary_file_that_a_step_has_removed_before_a_crash_stays_away`, and the two after it.

**Cost.** One `stat` at each cut for each such file that the step has changed.

**Left.** If the step had removed the file only after its checkpoint, the undo takes the copy that was put back for somebody's edit, and refuses. That was so before, and is now a known issue.
