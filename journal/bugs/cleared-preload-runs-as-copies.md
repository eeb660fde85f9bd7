# Behind a wrapper that cleared its environment, each rank ran alone

**Showed.** With `env -u LD_PRELOAD -u LD_LIBRARY_PATH ./model`, a program that was built for MPICH ran as two jobs of one rank, with status 0.
`env -i` did that to any program.

**Found by.** An attack on an earlier fix, or a check of the promises.

**Cause.** The library that [leads a program to our MPI](other-mpi-runs-as-copies.md), and the way to the agent, are both in the environment.

**Fix.** The wrapper itself has loaded that library. It now takes the calls that execute a program, and puts itself back at the end of `LD_PRELOAD`,
and the `TOCSIN_` variables if they were cleared (`preload/job_variables.cpp`). It stops doing so at `MPI_Init`, so what a rank runs gets the
environment that it is given. Unsetting `TOCSIN_CHANNEL` alone still starts a job of one. A tester of this fix found that it left out `execle` and `fexecve`.

**Test.** `test_a_wrapper_may_clear_the_environment` and the test after it, in tests/jobs/binaries/test_other_libraries.py.

**Cost.** A wrapper's commands cannot be rid of the library. An MPI tool that a wrapper runs under `env -i` now joins the job, as it does without.

**Left.** A wrapper that is linked statically, or that calls the kernel itself, has [its own page](static-wrapper-runs-copies.md).

Reproducers: cleared-preload-runs-as-copies, execle-wrapper-runs-copies
