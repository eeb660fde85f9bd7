# A program that looks for its launcher ran as copies

**Showed.** Code_Saturne calls `MPI_Init` only if it finds `OMPI_COMM_WORLD_RANK`. Each rank of such a program ran the whole problem, and the status was 0.

**Found by.** An independent tester of the clients and connectors.

**Cause.** The agent set only Tocsin's own variables.

**Fix.** It also sets those by which the launchers of Open MPI and MPICH [give a rank its place](../../docs/running.md). It sets all of them, since code that finds one may read the rest unchecked.
Neither MPI goes by them, so a tool that uses one still runs alone. The comparison of cases reads the environment of `mpiexec`, and so does not see them.

**Test.** `tests/jobs/launching/test_launcher_variables.py`.

**Cost.** As under those launchers, a rank's tools inherit the variables, and one that divides its work by them now does so here too.

**Left.** A child of `MPI_Comm_spawn` gets none of them. Behind a wrapper that clears the environment they are [now put back](cleared-environment-hides-the-launcher.md).

Reproducers: program-that-looks-for-launcher-runs-copies
