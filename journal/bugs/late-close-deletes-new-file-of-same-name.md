# After a death, a late `MPI_File_close` deleted a new file of the same name

**Showed.** One survivor closed a file of `MPI_MODE_DELETE_ON_CLOSE` and saved a new one. That was gone once another had closed too.

**Found by** a tester of the MPI calls (model-run).

**Cause.** After a fault every survivor unlinks the path.

**Fix.** It does so only if the name still leads to the file that it has open.

**Left.** The look and the unlink are two calls, so a survivor that is paused between them can still do it.

**Test.** `test_a_late_close_after_a_death_does_not_delete_a_new_file_of_that_name` in `tests/jobs/mpi/test_file_io.py`.

**Cost.** Two calls of `stat`.

Reproducers: `late-close-deletes-new-file-of-same-name`.
