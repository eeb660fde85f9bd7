# A program that found another MPI ran as many jobs of one rank

**Showed.** With MPICH's or Open MPI's folder in `DT_RPATH`, or after `module load` in a wrapper, `-n 4` ran four jobs of one
rank, with a wrong sum and status 0.

**Found by.** The review of b32fbab.

**Cause.** `mpiexec` relied on being first in `LD_LIBRARY_PATH`, which both of those outrank.

**Fix.** `mpiexec` preloads a small library with no MPI in it (`src/preload`). In a process that has loaded another MPI under one
of our names, or whose search path now leads to one, it executes the process again before `main`, with ours in that place. At exit
it fails a rank that has initialised some other MPI all the same. Preloading libmpi itself would put it into every wrapper and
tool, and mix the two binary interfaces. An audit library that was always on would take static TLS from the program, and slow
every call on older C libraries.

**Then.** An installation with a blank in its path preloaded nothing, since `LD_PRELOAD` cannot hold one. It now gives the bare name, and keeps its folder in `LD_LIBRARY_PATH`.
There a program with another MPI in `DT_RPATH` still runs alone, but fails at its exit.
A tester found that a rank's command with another `LD_LIBRARY_PATH` then printed the linker's warning. The folder is now added at its end, after `MPI_Init` too.

**Test.** tests/jobs/binaries/test_other_libraries.py.

**Cost.** Every process of a job loads one more small library. Where it steps in, the constructors of the program's libraries run
twice. A container that does not see Tocsin's folder gets a warning from the dynamic linker.

**Left.** A program with another MPI linked in statically [now fails](static-mpi-runs-copies.md).
A wrapper that clears `LD_PRELOAD` has [its own page](cleared-preload-runs-as-copies.md).
A Fortran program with Open MPI's folder in `DT_RPATH` has [its own page](fortran-with-open-mpi-in-rpath-fails.md).

Reproducers: other-mpi-runs-as-copies, blank-in-path-runs-copies, blank-in-path-pollutes-helpers-output
