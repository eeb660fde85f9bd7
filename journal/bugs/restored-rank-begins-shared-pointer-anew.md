# A restored rank began the shared pointer at 0

**Showed.** The folder of an open file was renamed, the file was moved into a new folder of the old name, and the job was rolled back. A rank's first use of the shared pointer then overwrote synced records.

**Cause.** A restored rank accepts another inode number for the folder, since it may be on another host. It found no hidden file there, and made a new one.

**Fix.** In a protected job, rank 0 creates the hidden file in `MPI_File_open`, and no rank creates it later. A rank that does not find it gets an error.
Other jobs still create it at first use. There the folder's inode number is proof enough, and a file that a failed `MPI_File_close` leaves behind would then trouble programs that never use the pointer.

**Cost.** Under `--protect`, one create, one unlink and one small collective for each file that several ranks open.

**Test.** `test_a_rank_that_is_restored_into_a_new_folder_does_not_begin_the_pointer_anew` in `tests/jobs/mpi/test_shared_pointer.py`.
