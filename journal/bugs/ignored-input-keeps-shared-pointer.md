# The shared pointer of an ignored input did not go back

**Showed.** A protected job read an input by `MPI_File_read_ordered`, in a folder that `--protect-ignore` named. After a kill it skipped the records that it had read since the checkpoint, and exited with 0.

**Found by.** An independent tester of the clients and connectors.

**Cause.** The pointer lives in a hidden file beside the data, and goes back as any file does. In an ignored folder it was ignored too, though it is MPI's state and not the user's.

**Fix.** Such a file is never ignored while its folder is there. The first form lacked that condition, and ended a job that had made and removed a scratch folder since its checkpoint.

**Test.** `test_the_pointer_goes_back_in_an_ignored_folder` in `tests/jobs/mpi/test_shared_pointer.py`.

**Cost.** A job that moves a shared pointer there now keeps undo records on that file system, and each move is recorded.

Reproducers: ignored-input-keeps-shared-pointer
