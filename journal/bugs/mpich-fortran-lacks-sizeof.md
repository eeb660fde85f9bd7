# Other libraries' Fortran binaries stopped at `MPI_Sizeof`

**Showed.** A binary that was built with MPICH's `mpi` or `mpi_f08` started, and ended with status 127 when it reached the call. So did
one that was built with Open MPI's `mpi`.

**Found by.** The review of b32fbab.

**Cause.** The name is generic. Such a binary calls one procedure for each type and rank, and our libraries had none of them.

**Fix.** They are generated, for both (`mpi/generator/fortran_sizeof.py`).

**Test.** `test_another_librarys_binary_may_call_sizeof` in tests/jobs/mpi/test_fortran.py.

**Cost.** None.

Reproducers: mpich-fortran-lacks-sizeof
