# A rollback filled the holes of a sparse file

**Showed.** A mapped file of 256 MiB held one page. After a kill it took all 256 MiB, and so had its undo records.

**Found by.** A second outside check of 3982b716 (model-run).

**Cause.** Old bytes were read through holes, and written back as zeros.

**Fix.** Each MiB without blocks gets an `OldHole` record, and the undo punches it again.

**Test.** `test_a_sparse_file_keeps_its_holes`.

**Cost.** Format: one more kind of undo record. Older logs read as before.

**Left.** Holes are still filled on a file server, where a client's view of them may be stale, and in a file without a name.

Reproducers: rollback-fills-holes-of-sparse-file
