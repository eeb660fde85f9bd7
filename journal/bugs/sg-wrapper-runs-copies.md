# Behind a setuid wrapper, each rank ran alone on the system's MPI

**Showed.** `mpiexec -n 2 sg project ./model`, with a binary for MPICH, ran two jobs of one rank, and the status was 0.

**Found by.** A tester of client programs.

**Cause.** The dynamic linker removes `LD_PRELOAD` and `LD_LIBRARY_PATH` from a setuid program's environment, so [none of our code](cleared-preload-runs-as-copies.md) runs from there on.

**Fix.** In a job of several ranks, two variables make MPICH and Open MPI fail in `MPI_Init` (`base/mpi_blockers.hpp`). The preloaded library hides them
from its own process, for which it has a clearer message, and gives them back to what a wrapper executes. What a rank runs after `MPI_Init` does not get them;
a tester found that it did where the library is missing, so `MPI_Init` removes them too.

**Test.** `test_no_rank_runs_alone_behind_a_wrapper_that_loses_the_linkers_variables` and the test after it, in `tests/jobs/binaries/test_other_libraries.py`.

**Cost.** The job fails, in the other MPI's words. So does a serial tool on another MPI that a wrapper runs in that way, as in a container, unless the wrapper unsets `TOCSIN_CHANNEL` for it.

**Left.** A program with MPICH linked in statically does load our library, and so needed [another fix](static-mpi-runs-copies.md). Not to hide the variables was tried: that stops
such a program, but takes the clear message from others, and would stop a tool of that kind that a rank runs on purpose.

Reproducers: sg-wrapper-runs-copies, rank-behind-sg-cannot-run-mpi-tool
