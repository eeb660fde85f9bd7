# A rollback deleted all that was left of a file from an inbox

**Showed.** The job ran `gzip` on the only copy of a file in an ignored folder. A rollback removed the result, and the bytes were nowhere.

**Found by.** A reading of the earlier fix (model-run).

**Cause.** The undo kept only files that had [three samples](rollback-deletes-inbox-file-whose-copy-has-changed.md) of the removed one.

**Fix.** The job's reads of ignored files are on record. If it has read and removed one that it did not make, and no copy can go back, the undo keeps all its results until it has written the same again. The samples are gone.

**Cost.** A job that reads and removes an order in an ignored folder keeps the results that differ after a rollback to before that.

**Test.** `test_so_is_a_result_that_is_all_that_is_left_of_the_file`.
