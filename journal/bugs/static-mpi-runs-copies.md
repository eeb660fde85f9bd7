# A program with another MPI linked in statically ran as jobs of one rank

**Showed.** `mpiexec -n 2` of a program that was linked with `libmpich.a` ran two jobs of one rank, with status 0.

**Found by.** A check of the promises.

**Cause.** Such a program loads the preloaded library, which hid [the variables that stop another MPI](sg-wrapper-runs-copies.md), and which looks for another MPI only among the shared libraries.

**Fix.** The program cannot run on our MPI, so the job fails, with 127 and the reason. The preloaded library takes `getenv` (`preload/embedded_mpi.cpp`). It ends the process if it is asked for one of those
variables by an object that holds the text of that MPI, in a job of several ranks, and while the agent still awaits the rank's `MPI_Init`.

**Test.** tests/jobs/binaries/test_embedded_mpi.py.

**Cost.** A serial tool of that kind fails too if a wrapper runs it before the rank's program, unless the wrapper unsets `TOCSIN_CHANNEL` for it. Each `getenv` compares two more names.

**Left.** The rule names Open MPI too, but was tried only with MPICH, since Debian has no static Open MPI.

Reproducers: static-mpi-runs-copies
