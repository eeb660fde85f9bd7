# A rollback forgets who wrote a scratch file (open)

**Showed.** After a drain, two ranks of different hosts shared a disk. One wrote a scratch file before a checkpoint, the other wrote one of that name after it, and a third rank was killed.
Both then read the same file, and the job exited with 0 and a wrong sum. Without the kill it ended.

**Found by.** A tester of [the fix for the other order](rollback-hides-overwritten-scratch-file.md). The sum was as wrong before that fix.

**Cause**, by reading. `ScratchFiles::on_rollback` drops the whole note of a name that has been taken since the checkpoint, and with it the author that the file had then. When the second rank writes again, it seems to be the first.

**Fix.** None has been tried. A rollback would have to put back each note as it was at the checkpoint.

**Test.** `rollback-forgets-author-of-scratch-file`, which is expected to fail.

Reproducers: the test.

**Since fixed.** [One rule](../same-files.md) has replaced the code that this page describes, and closes the case that was left. Tests: `test_protect_same_inputs.py`, `test_protect_local_inputs.py` and `test_protect_own_disks.py`.
