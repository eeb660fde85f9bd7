# The tools miss a job of 0.2.0 beside another job

**Showed.** With two handed-over runs on one machine, `tocsin checkpoint` reached neither.

**Found by.** The outside check of bc7f3ddb, on the operator's tools (model-run).

**Cause.** A command is given to a job's own build only if there is exactly one job.

**Fix.** None has been tried.

**Test.** [`tools-miss-two-handed-over-jobs`](../../tests/known_bugs/operating/tools-miss-two-handed-over-jobs), which is expected to fail.
