# A rollback cut a file under a reader that reads by offset

**Showed.** Python's `shutil.move` took a finished output to another disk, and a rank died meanwhile. The mover saw the end of the file after 1.6 of 64 MiB, removed the source, and ended with 0.

**Found by.** An attack on c1a43969 (model-run).

**Cause.** A reader counted as under way only if its position was past zero. `sendfile` and `pread` never move it.

**Fix.** Every reader but a `tail` that follows keeps its file, unless it is at the end.

**Test.** `test_so_does_one_that_reads_by_offset`, in `tests/jobs/protected_files/test_protect_readers.py`.
