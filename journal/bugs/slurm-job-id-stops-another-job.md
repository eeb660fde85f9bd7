# Slurm's job id stopped another job

**Showed.** On a login node, `--job 1` stopped a job there whose own id began with 1. The reproducer is `slurm-job-id-stops-another-job`.

**Found by.** A second outside check of 3982b716, on the operator's tools (model-run).

**Cause.** The number was taken for a prefix before Slurm was asked.

**Fix.** `squeue` is asked first. If the user has such a job, only that allocation counts. An array's task may be named as `1_0`, and a whole array is refused.

**Test.** `test_a_task_of_an_array_is_named_as_squeue_shows_it` in `tests/jobs/protected_runs/test_protect_slurm_identity.py`.

**Cost.** One `squeue` for an id that has only digits.
