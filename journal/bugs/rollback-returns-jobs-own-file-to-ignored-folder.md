# A rollback put the job's own new file back into an ignored folder

**Showed.** One node appended to a part in ignored scratch, and another moved it to the results. Each rollback added a line, with status 0. No release had this.

**Found by.** A second outside check, of that fix (model-run).

**Cause.** [The fix for files from an inbox](rollback-deletes-file-from-ignored-folder.md) knew only the moving node's creations, and only by their paths.

**Fix.** A node logs the inode of each ignored file that it makes or empties (`MadeIgnored`), and the undo removes such a file. Birth alone would not do, since an inbox gets new files too.

**Test.** `test_the_jobs_own_new_file_is_removed_whoever_has_moved_it`.

**Cost.** One look-up and one unsynced record for each such file. Format: one more kind of undo record.

**Left.** The file still goes back if its maker had no journal on that file system, or was lost with the record in its cache.

Reproducers: rollback-returns-jobs-own-file-to-ignored-folder
