# An extension that found another MPI by its `DT_RPATH` ran as jobs of one rank

**Showed.** Python opened an extension that was built for MPICH, with `DT_RPATH`. Each rank ran alone, said so at its exit, and exited with 127. Behind `| tee log` the job's status was 0.

**Found by.** An independent tester of the clients and connectors.

**Cause.** The preloaded library put our MPI in place of another only for what is loaded before `main`. `DT_RPATH` outranks `LD_LIBRARY_PATH`.

**Fix.** The dynamic linker does not search for a name that it has loaded. So the preloaded library takes `dlopen`, follows what the file needs, directly or not, and first opens ours under each name
of an MPI that would lead elsewhere (`preload/opened_libraries.cpp`). It then jumps to the real `dlopen`, which still sees its caller's search path. To preload our MPI into every process
cannot work, since the two interfaces define the same names.

**Then.** That also stopped such an extension in a job of one rank, where it had been right. There it now keeps its own MPI.

**Test.** tests/jobs/binaries/test_opened_libraries.py.

**Cost.** Each `dlopen` of a new library looks up and reads its files twice. Such an extension may now call only what we have, or it does not load: Debian's mpi4py, for one, needs `MPI_Unpublish_name`.

**Left.** The search leaves out `ld.so.cache`, `$LIB` and `$PLATFORM`. An MPI that is found only in those ways, or is opened by its own path, still fails the rank at its exit.
A [Fortran program with Open MPI in its `DT_RPATH`](other-mpi-runs-as-copies.md) is not helped, since it is stopped before any code of ours runs.

Reproducers: `extension-with-rpath-runs-as-copies`.
