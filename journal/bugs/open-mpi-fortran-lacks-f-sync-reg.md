# A Fortran binary for Open MPI died at `MPI_F_sync_reg`

**Showed.** The call, which is usual with shared windows, was an undefined symbol.

**Found by.** An independent tester of the clients and connectors.

**Cause.** Only `libmpifort` defined it.

**Fix.** `libmpi.so.40` does too.

**Test.** The program of `test_another_librarys_binary_may_call_sizeof` calls it.

**Cost.** None.

Reproducers: `open-mpi-fortran-lacks-f-sync-reg`.
