# A cleared environment hid the launcher

**Showed.** Behind `env -i` a rank had the `TOCSIN_` variables, but neither `OMPI_COMM_WORLD_RANK` nor `PMI_RANK`. A program that calls `MPI_Init` only if it finds one would again run as copies.

**Found by.** A tester of [an earlier fix](program-that-looks-for-launcher-runs-copies.md).

**Cause.** The preloaded library [put back](cleared-preload-runs-as-copies.md) only the variables that begin with `TOCSIN_`.

**Fix.** It puts back those of the other launchers too. It leaves alone any that the wrapper has set itself.

**Test.** `test_they_are_put_back_behind_a_wrapper_that_clears_the_environment` in `tests/jobs/launching/test_launcher_variables.py`.

**Cost.** Before `MPI_Init`, a wrapper cannot hide them from a tool by `env -i`. It can by `env -u`.

Reproducers: cleared-environment-hides-the-launcher
