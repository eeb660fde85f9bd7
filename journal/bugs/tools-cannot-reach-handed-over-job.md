# `tocsin` said that a job under another release did not answer

**Showed.** `mpiexec` had handed a run over to 0.2.0, and `tocsin checkpoint --stop` could not stop it. The reproducer is `tools-cannot-reach-handed-over-job`.

**Found by.** The outside check of 3982b716, on the operator's tools (model-run).

**Cause.** Only `mpiexec` handed over.

**Fix.** If the one job that fits does not answer, and its socket belongs to another build, the tool executes that program through `/proc`. It already runs as this user.

**Test.** `test_this_releases_tools_reach_a_job_that_runs_under_another` in `tests/jobs/protected_runs/test_protect_upgrades.py`.

**Cost.** Such a command first waits for its `--timeout`.
