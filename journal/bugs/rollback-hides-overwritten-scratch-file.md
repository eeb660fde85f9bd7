# A rollback hides that a scratch file has been overwritten (open)

**Showed.** After a drain, two ranks of different hosts wrote and closed a file of one name on the disk that they now shared. A checkpoint was taken, and a third rank was killed.
Both then read the same file, and the job exited with 0 and a wrong sum. Without the kill it ended, and named the file.

**Found by.** A tester of [the fix that ends such a job](moved-rank-shares-heirs-scratch-file.md). The sum was as wrong before that fix.

**Cause.** `ScratchFiles::on_rollback` forgets every file whose name has been taken, even if that happened before the checkpoint, and so is not undone. No checkpoint holds these notes either.

**Fix.** None has been tried. The notes would have to be kept for each version, and saved with it.

**Test.** [`rollback-hides-overwritten-scratch-file`](../../tests/known_bugs/undo/rollback-hides-overwritten-scratch-file), which is expected to fail.

Reproducers: the test.
