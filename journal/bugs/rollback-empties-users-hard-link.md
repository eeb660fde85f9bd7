# A rollback emptied a result that the user had kept by a hard link

**Showed.** The job wrote a result, and the user kept it with `ln` or `cp -al`. After a rollback the user's file was empty for
good, and the job exited with 0.

**Found by.** A tester who attacked the undoing of hard links.

**Cause.** An undo takes each write back before it removes a file that is new since the checkpoint. The job then makes another
inode, so the user's name never got its bytes again.

**Fix.** If a new file has more links than the job has given it, the job's name gets a copy before any write is undone. The user's
name keeps the file as it was at the fault.

**Test.** `test_a_new_result_that_the_user_has_kept_by_a_link_is_not_emptied` in `tests/snapshot/files/test_others_changes.py`,
which fails on the old code.

**Cost.** One more `stat` in a rollback for each new file, and a copy of each that has been kept so.

Reproducers: rollback-empties-users-hard-link
