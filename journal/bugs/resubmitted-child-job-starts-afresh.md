# A run that another job had submitted began afresh when it was submitted by hand

**Showed.** Its appended records repeated, with status 0. The reproducer is `resubmitted-child-job-starts-afresh`.

**Found by.** The outside check of e21f217d, on the operator's tools (model-run).

**Cause.** `examples/protect.sbatch` names a run after `--export` and the array index too, and a job inherits its parent's.

**Fix.** Such a run notes both in its folder. The same command with neither refuses to start afresh while that run is unfinished and out of the queue, and names the flags that go on with it. To drop inherited values from the name would merge the children of different tasks.

**Test.** `test_the_batch_script_does_not_start_afresh_over_a_run_that_another_job_submitted` in `tests/jobs/protected_runs/test_protect_upgrades.py`.

**Cost.** A plain case beside an abandoned one with `--export` needs a `--run-id`.
