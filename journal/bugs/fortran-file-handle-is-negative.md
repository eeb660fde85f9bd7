# Fortran's file handles were negative

**Showed.** Debian's CP2K aborted at its first cube file, with no fault. It keeps a Fortran unit or an MPI file in one integer, which must be positive while that is open.
A program with the same idiom skipped its write, and exited with 0.

**Found by** running binaries that were built for other libraries.

**Cause.** Every handle that a program made had its top bit set. The standard allows that, but MPICH and Open MPI count their files from 1.

**Fix.** A file's handle has only the second bit set.

**Test.** `test_fortran_writes_external32` in `tests/jobs/mpi/test_file_io.py`.

**Cost.** None.

Reproducers: fortran-file-handle-is-negative
