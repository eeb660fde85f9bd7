# A rollback deleted a file that the job had moved out of an ignored folder

**Showed.** The job took the user's only copy of a file from an ignored inbox. After a kill it was nowhere, with status 0.

**Found by.** The outside check of 3982b716, on protected files (model-run).

**Cause.** Such a rename was logged as a creation, and the file's bytes were hashed as the job's own.

**Fix.** It is logged as a rename, and so is a `link` with a later `unlink`. The undo moves the file back, or keeps and reports it if its name is taken.
Only a file that this node has made or emptied since the checkpoint is still removed, since a repeated `echo 1 >>ignored/t; mv ignored/t out` would otherwise give two lines.

**Test.** `test_ignored_edge.py`.

**Cost.** One look-up when the job creates an ignored file.

A move between two file systems has [a fix of its own](rollback-deletes-file-from-inbox-on-other-disk.md).

Reproducers: rollback-deletes-file-from-ignored-folder
