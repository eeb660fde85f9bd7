# Tocsin's own module blocked every resume after an upgrade

**Showed.** The run "had another value of MPI_HOME". The reproducer is `own-module-blocks-resume-after-upgrade`.

**Found by.** A second outside check of 3982b716, on the operator's tools (model-run).

**Cause.** The module sets that to the new prefix, and the run's own build compares it.

**Fix.** If `MPI_HOME` names the running installation, the launcher sets it to the run's. Leaving it off the list would not have helped runs of 0.3.0, which their own build compares.

**Test.** `test_tocsins_own_module_does_not_make_a_run_another` in `tests/jobs/protected_runs/test_protect_upgrades.py`.

**Cost.** None.
