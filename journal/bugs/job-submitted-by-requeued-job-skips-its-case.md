# A job that a requeued job had submitted succeeded without running

**Showed.** It was COMPLETED, with the results of the earlier case. The reproducer is `job-submitted-by-requeued-job-skips-its-case`.

**Found by.** A second outside check of 3982b716, on the operator's tools (model-run).

**Cause.** It had inherited `SLURM_RESTART_COUNT`, so `protect.sbatch` gave `--if-finished skip`.

**Fix.** The script takes the count from `scontrol`.

**Test.** `test_a_job_is_not_taken_for_the_one_that_submitted_it` in `tests/jobs/protected_runs/test_protect_slurm_identity.py`.

**Cost.** None.
