# A rollback hides that a scratch file has been overwritten

**Showed.** After a drain, two ranks of different hosts wrote and closed a file of one name on the disk that they now shared. A checkpoint was taken, and a third rank was killed.
Both then read the same file, and the job exited with 0 and a wrong sum. Without the kill it ended, and named the file.

**Found by.** A tester of [the fix that ends such a job](moved-rank-shares-heirs-scratch-file.md). The sum was as wrong before that fix.

**Cause.** `ScratchFiles::on_rollback` forgot every file whose name has been taken, even if that happened before the checkpoint, and so is not undone. No checkpoint holds these notes either.

**Fix.** Each note has the checkpoint after which it was made, and a rollback forgets only those that it undoes. The job then ends as it does without the kill.

**Test.** `test_a_rollback_forgets_a_taken_name_only_if_it_undoes_that` in `tests/jobs/protected_runs/test_protect_own_disks.py`.

**Cost.** None.

**Left.** A resume has no such notes, and a name that has been taken both before and after the checkpoint is forgotten. That is part of [the known issue](moved-rank-shares-heirs-scratch-file.md).

Reproducers: rollback-hides-overwritten-scratch-file
