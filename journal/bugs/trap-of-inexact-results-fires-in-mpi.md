# A trap of inexact results fires inside MPI

**Showed.** A program that was built with `gfortran -ffpe-trap=inexact` died of SIGFPE in `MPI_Init`, or did not, by the depth of its folder. It dies under MPICH and Open MPI too. The other five traps did no harm.

**Found by.** A tester.

**Cause.** The library runs with the program's traps. libstdc++ grows the parts of a path by a factor of 1.5, in floating point, and `MPI_Wtime` turns nanoseconds into seconds.

**Open** ([test](../../tests/known_bugs/mpi/trap-of-inexact-results-fires-in-mpi)). Nothing was changed. Masking the trap in `MPI_Init` would only move the crash to a later call, so every call would have to mask it, and unmask it for callbacks and reductions.
Nearly any program's own arithmetic sets this trap off.
