# A linked file had a shared pointer for each folder

**Showed.** Four ranks opened one file, each through a link in its own folder. Every `MPI_File_write_shared` succeeded at offset 0, and hidden files were left.

**Found by.** An independent tester of the clients and connectors.

**Cause.** Each rank put the pointer's hidden file beside the name that it had been given.

**Fix.** A symbolic link is followed, if the folder of its target can be written to. Rank 0 sends its name, and each rank at which that leads to the same file uses it.

**Test.** `test_links_in_different_folders_share_one_pointer` in `tests/jobs/mpi/test_file_io.py`.

**Cost.** `MPI_File_open` has two more broadcasts and an `lstat`.

**Then.** The pointers still differed if the links could not be followed, and lay in folders that the nodes do not share. So they did for a file that was mounted alone into each rank's container. Records were overwritten, with status 0.
Now a rank doubts the folder if it holds only a link, is on another device than the file, or is not rank 0's. Rank 0 then makes the hidden file in `MPI_File_open`. If any rank misses that, the pointer is kept in rank 0's memory, under the lock that it serves.
Such an open costs a file and two more reductions. `test_ranks_that_share_a_file_but_no_folder_have_one_pointer` in `tests/jobs/mpi/test_shared_pointer.py` shows both cases.

Reproducers: linked-file-has-a-shared-pointer-for-each-folder
