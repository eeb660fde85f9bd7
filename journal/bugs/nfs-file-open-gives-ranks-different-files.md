# On NFS, one `MPI_File_open` gave its ranks different files

**Showed.** Rank 0 renamed the restart file, and all opened a new one. The other host's rank overwrote the old file.

**Found by** a tester of the MPI calls (model-run).

**Cause.** That client still had the name cached.

**Fix.** Where names may be cached, each rank first has the folders on the way checked with the server. On NFS, a rank whose file is still not rank 0's fails the call.

**Test.** `tests/jobs/in_guests/test_nfs_file_io.py`.

**Cost.** A call to the server for each folder of the path, at each open by each rank.

Reproducers: `nfs-file-open-gives-ranks-different-files`.
