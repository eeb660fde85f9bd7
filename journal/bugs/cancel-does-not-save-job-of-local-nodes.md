# `scancel` did not save a job of `--local-nodes`

**Found by.** A model, testing as a user would.

**Showed.** Only the batch shell got SIGTERM, and the job was killed with nothing saved.

**Cause.** Such a job on one host ran in the script itself, which `proctrack/cgroup` does not signal.

**Fix.** In a batch script it runs as a step, with the same ranks as before. So it also saves itself before the time limit.

**Cost.** One `srun`, which passes on no descriptor above 2.

**Test.** `test_a_job_of_local_nodes_is_a_step_and_so_is_saved_by_a_signal_to_the_steps` in `tests/jobs/protected_runs/test_protect_requeue.py`.
