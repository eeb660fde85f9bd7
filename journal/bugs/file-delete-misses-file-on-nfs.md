# `MPI_File_delete` missed a file that another host had made

**Showed.** It gave `MPI_ERR_NO_SUCH_FILE`, which programs ignore, and the next, shorter output kept the old tail.

**Found by** a model, testing as a user would.

**Cause.** The client remembered that the name was missing. Only the opening of a file asked the server again.

**Fix.** The deletion does so too.

**Test.** `test_no_hosts_cache_hides_what_another_has_written`, on the kernel's NFS.

**Cost.** A call to the server for each folder in the path.
