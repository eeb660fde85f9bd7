# A backup of the checkpoint folder repeated what a later run had appended

**Showed.** A stopped job's folder was backed up, the job ran on, and the backup was put back. The next run exited with 0, and its
log had a whole stretch twice.

**Found by.** A tester of the operator's tools.

**Cause.** A file that is longer than the checkpoint left it, after the undo, was taken to hold a note of the user's. But the
records of the later run were in the folder that had been lost.

**Fix.** Marks in the journal that nothing touches show by their times whether it is a copy. If so, the job does not go on with a
file that has grown, nor append to one that was made after the checkpoint. It names the file and the length to cut it to. Nothing
is left that could tell the job's bytes from the user's.

**Test.** `test_a_backup_does_not_repeat_what_a_later_run_has_appended` in `tests/jobs/test_protect_resuming.py`.

**Cost.** A folder that was copied to another disk, with a note added to the job's log as well, is refused too. Not noticed: a
snapshot of the folder's file system that is rolled back, which keeps all times, and a later file where no time of birth is kept.

Reproducers: older-backup-repeats-appended-records
