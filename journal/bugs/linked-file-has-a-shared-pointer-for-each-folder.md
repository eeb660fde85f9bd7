# A linked file had a shared pointer for each folder

**Showed.** Four ranks opened one file, each through a link in its own folder. Every `MPI_File_write_shared` succeeded at offset 0, and hidden files were left.

**Found by.** An independent tester of the clients and connectors.

**Cause.** Each rank put the pointer's hidden file beside the name that it had been given.

**Fix.** A symbolic link is followed, if the folder of its target can be written to. Rank 0 sends its name, and each rank at which that leads to the same file uses it.

**Test.** `test_links_in_different_folders_share_one_pointer` in `tests/jobs/mpi/test_file_io.py`.

**Cost.** `MPI_File_open` has two more broadcasts and an `lstat`.

**Left.** The pointers still differ if the links cannot be followed, and lie in folders that the nodes do not share.

Reproducers: linked-file-has-a-shared-pointer-for-each-folder
