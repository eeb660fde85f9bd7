# A closed file was lost in a power cut

**Showed.** After `MPI_File_close` had returned at every rank, a loss of power left no file.

**Cause.** The call only closed the descriptor. MPI says that it first does what `MPI_File_sync` does.

**Fix.** Each rank syncs the file, and its creator the folder, unless the file is read-only or is deleted on closing. An error is reported
at every rank.

**Test.** `test_a_closed_file_survives_a_power_cut` in tests/jobs/mpi/test_file_io.py.

**Cost.** Closing a file that was written now waits for the disk.

Reproducers: none; it was found by reading.
