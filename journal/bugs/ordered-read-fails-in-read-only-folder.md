# `MPI_File_read_ordered` failed in a folder that the user cannot write to

**Showed.** `MPI_ERR_ACCESS`, on an input that Open MPI reads.

**Found by.** The second outside check of 3982b716, on the clients (model-run).

**Cause.** Every move of the shared pointer needed its hidden file.

**Fix.** If that file is refused, all ranks of an ordered call note the new value, as in a seek. That is not the usual way, because a death could then leave the survivors with different values. `MPI_File_read_shared` still fails there, as on MPICH.

**Test.** `test_ordered_reads_need_no_leave_to_write_in_the_folder` in `tests/jobs/mpi/test_shared_pointer.py`.

**Cost.** None.

Reproducers: ordered-read-fails-in-read-only-folder
