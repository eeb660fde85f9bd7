# C++ that was built for Open MPI does not start if it is bound at once

**Showed.** A program that was linked with `-z now`, or a module that Python opened, failed with "undefined symbol: MPI_Comm_connect". Its source was C++, included the `mpi.h` of Open MPI 4, and used only the C interface.

**Found by.** A tester.

**Cause.** The inline C++ bindings in that header import `MPI_Comm_connect`, `MPI_Comm_accept` and `MPI_Comm_spawn_multiple`, which Tocsin lacks. Lazy binding never looks for them.

**Open** ([test](../../tests/known_bugs/mpi/open-mpi-cxx-bound-at-once-fails)). Nothing was tried. Short of implementing the three, only stubs would cure it, and Tocsin exports nothing that it does not implement. Compile with `-DOMPI_SKIP_MPICXX`, or with our `mpicxx`.
