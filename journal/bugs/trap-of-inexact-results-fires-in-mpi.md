# A trap of inexact results fired inside MPI

**Showed.** A program that was built with `gfortran -ffpe-trap=inexact` died of SIGFPE in `MPI_Init`, or did not, by the depth of its folder. It dies under MPICH and Open MPI too. The other five traps did no harm.

**Found by.** An outside check (model-run).

**Cause.** The library ran with the program's traps. libstdc++ grows the parts of a path by a factor of 1.5, in floating point, and `MPI_Wtime` turns nanoseconds into seconds.

**Fix.** Each call masks that one trap (`InexactResults`), also for reductions and attribute callbacks. A program that has not set it by its first call after `MPI_Init` is not looked at again.

**Test.** `test_the_library_sets_off_no_trap_of_inexact_results` in `tests/jobs/mpi/test_fortran.py`.

**Cost.** One load and two branches in each MPI call.

Reproducers: trap-of-inexact-results-fires-in-mpi
