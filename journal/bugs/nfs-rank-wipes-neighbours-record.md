# On NFS, a rank's write wiped out its neighbours' bytes

**Showed.** Three ranks on three clients each wrote 1,000 bytes of one file, with no fault. Under `--protect`, one or two records ended as zeros, with status 0.

**Found by.** The outside check of 3982b716, on protected files (model-run).

**Cause.** The tracer read the old bytes through the page cache. A client sends only the written part of a page that it has not read, but all of a page that it has.

**Fix.** Every read of the job's files keeps `O_DIRECT` on NFS (`open_undelegated`): old and displaced bytes, folds, checksums, inputs, the sources of copies, and the undo's reads. An undo drops the pages that it has written.

**Test.** `test_files_are_right_through_a_kill_a_full_server_and_a_missing_export`, on NFS 3 and 4.2.

**Cost.** Each such read goes to the server, and first flushes the file. See [the counts](../client-caches.md#cost).

Reproducers: nfs-rank-wipes-neighbours-record
