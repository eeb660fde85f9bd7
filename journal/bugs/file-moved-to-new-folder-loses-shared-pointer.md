# The shared pointer was lost when a file left its renamed folder

**Showed.** The user renamed an open file's folder, and moved the file out of it. A rank's first use of the shared pointer then failed.

**Found by.** A check of [an earlier fix](renamed-folder-splits-shared-pointer.md) (model-run).

**Cause.** A rank looked for the pointer's folder only under its old name and beside the open file.

**Fix.** It now holds that folder open too. The hidden file is also opened with `O_NOFOLLOW`.

**Left.** The call still fails, with nothing lost, for files beyond those 16, and in a protected job, which could not be saved once it had removed a folder that it held.

**Tried for a protected job, and dropped.** Every rank opened the hidden file in `MPI_File_open`. Both restored cases of `test_shared_pointer.py` that expect the refusal then got their records right.
But every protected job that opens an MPI file would hold a second file open for writing on every host, though few use the pointer. By the code, rank 0 removes that file while other ranks may still hold it.
On NFS that leaves a `.nfs` name in the folder, or a stale descriptor for a checkpoint to meet. `MPI_File_close` could close it sooner, but none of this was run on NFS.
We judged the risk to ordinary jobs greater than an error that needs a rename and loses nothing.
[The known issue's test](../../tests/known_bugs/mpi/protected-rank-loses-shared-pointer-of-moved-file) is expected to fail.

**Test.** `test_a_pointer_that_cannot_be_found_does_not_begin_anew[plain]` in `tests/jobs/mpi/test_shared_pointer.py`. A rename on another host was not run.

**Cost.** One descriptor for each of up to 16 open files.

Reproducers: file-moved-to-new-folder-loses-shared-pointer
