# A rollback deleted an inbox file whose copy had changed

**Showed.** One node copied the user's only file out of an ignored inbox, and added a line. Another emptied the inbox. After a kill the bytes were nowhere.

**Found by.** A reading of the fix for [an unchanged copy](rollback-deletes-inbox-file-that-another-node-copied.md) (model-run).

**Cause.** The undo found the copy by the removed file's size and checksum. That also missed a file of over 256 MiB, a copy on a third file system, and one that the removing node itself had changed.

**Fix.** A removal also logs the hashes of three pieces of the file, in every journal that has records. The undo keeps each file to which the job has written all three, whatever it holds now (`changed_copies.hpp`).

The outside check of a61e0e5b (model-run) found two gaps in that. So the undo also follows a file that has taken the copy's name, and looks for the pieces in each new file, whose writes may not have been whole blocks.

**Not taken.** To bring back every ignored file that the job has read and removed. Users ignore a folder so that an order in it is obeyed only once, and to free its room at once.

**Test.** `test_a_copy_that_has_been_changed_is_kept` and the next, in `test_moves_between_disks.py`.

**Cost.** Three short reads for each removal of an older ignored file. One node undoes all written files in a rollback that has such a removal.

**Since replaced** by [a rule that needs no samples](rollback-deletes-result-of-consumed-inbox-file.md).

Reproducers: rollback-deletes-inbox-copy-edited-and-renamed, rollback-deletes-inbox-file-whose-copy-has-changed
