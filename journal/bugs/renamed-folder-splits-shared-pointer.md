# A renamed folder split the shared pointer

**Showed.** While a file was open, its folder was renamed and a new one made. A rank that then used the shared pointer for the first time began at 0, and overwrote records that had been synced.

**Found by.** An independent tester of the clients and connectors.

**Cause.** Each rank opens the pointer's hidden file at its first use, by the path that it had noted in `MPI_File_open`.

**Fix.** A rank notes the folder's inode too. If the path no longer leads there, it looks where the kernel now has the open file. If it cannot find the folder, the call fails.
To hold the folder open would take a descriptor for every file, and a protected job could not be saved once it had removed that folder.

The tester then moved the file into the new folder, which passed for the old one under another number. A rank now allows for another number only at the moment of a restore.

**Test.** `test_the_pointer_is_found_after_a_rename` and `test_a_pointer_that_cannot_be_found_does_not_begin_anew` in `tests/jobs/mpi/test_shared_pointer.py`.

**Cost.** One `stat` in `MPI_File_open`, one in `MPI_File_close`, and one at the pointer's first use.

**Left.** That call fails after a rename on another host of a file server, which the kernel does not follow, and after such a move ([since fixed without `--protect`](file-moved-to-new-folder-loses-shared-pointer.md)). A rename in the instant between the look and the open, or before a slow rank has left `MPI_File_open`, is missed, and so is a file's move into such a new folder before a rollback.
The check of the promises showed that this last case overwrites a synced record, with status 0 ([since fixed](restored-rank-begins-shared-pointer-anew.md)). At first a move after the rollback did so too. For one before it, the restored rank cannot tell the new folder from the old one on another host.

Reproducers: renamed-folder-splits-shared-pointer, file-moved-to-new-folder-splits-shared-pointer
