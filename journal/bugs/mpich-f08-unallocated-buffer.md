# An unallocated buffer crashed a rank, though the call ignores it

**Showed.** Through MPICH's `mpi_f08`, `MPI_Gather` crashed where only the root had allocated the receive buffer.

**Found by.** The review of b32fbab.

**Cause.** The array's unset bounds were taken for those of a section, which was then copied.

**Fix.** An array with no address has no gaps.

**Test.** `test_mpichs_f08_may_leave_an_ignored_buffer_unallocated` in tests/jobs/mpi/test_fortran.py.

**Cost.** None.

Reproducers: mpich-f08-unallocated-buffer
