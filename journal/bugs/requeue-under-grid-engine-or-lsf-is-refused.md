# A requeue under Grid Engine or LSF was refused

**Showed.** `RESTARTED` or `LS_JOBPID` had changed. The variables were set by hand, and neither scheduler was run. The reproducer is `requeue-under-grid-engine-or-lsf-is-refused`.

**Found by.** The outside check of e21f217d, on the operator's tools (model-run).

**Cause.** They lack those schedulers' prefixes.

**Fix.** They are exempt, Grid Engine's only where `SGE_ROOT` is set.

**Test.** `test_a_requeue_under_grid_engine_or_lsf_does_not_make_a_run_another` in `tests/jobs/protected_runs/test_protect_upgrades.py`.

**Cost.** None.
