# Fortran's `MPI_File_open` kept the blanks before a name

**Showed.** A name that `write (name, *)` had made begins with a blank. The job wrote ` result`, left a stale `result`, and exited with 0. MPICH and Open MPI strip such blanks.

**Found by.** An independent tester of the clients and connectors.

**Cause.** Only the keys and values of an info lost their leading blanks.

**Fix.** So do the strings of the calls on files.

**Test.** The Fortran program of `test_file_io.py` opens ` data  `.

**Cost.** None.

Reproducers: `fortran-file-name-keeps-leading-blanks`.
