# A rollback doubled the lines of a moved scratch file

**Showed.** A job appended to an ignored file from before the checkpoint, and moved it to the working folder. After a kill the result had each line twice.

**Found by.** The outside check of de5113c4, on protected files (model-run).

**Cause.** [The undo put the file back](rollback-deletes-file-from-inbox-on-other-disk.md) with all that the job had added. No release had this.

**Fix.** `LeftIgnored` also has the stamp from which a node's writes began. After a rename or a copy, the undo follows those stamps back and cuts the file there. Somebody else's write breaks the chain, and so stays.

**Test.** `test_an_older_file_goes_back_without_the_jobs_last_additions` in `test_moves_between_disks.py`.

**Cost.** One `statx` for each write to a pipe, and two for each to an ignored file.

Reproducers: rollback-doubles-lines-of-moved-scratch-file
