# A job that an array's task had submitted requeued that task

**Showed.** At its time limit, `protect.sbatch` ran the finished preparing task again, and failed itself. The reproducer is `job-submitted-by-array-task-requeues-its-parent`.

**Found by.** A second outside check of 3982b716, on the operator's tools (model-run).

**Cause.** `sbatch` passes on its caller's variables, and Slurm does not clear those that the new job lacks.

**Fix.** The script asks `scontrol` whether its job is of an array. `mpiexec` takes the components of a heterogeneous job only if its own job is one of them. The run's name keeps an inherited index, since that may be all that tells the members of an ensemble apart.

**Test.** `test_a_job_is_not_taken_for_the_one_that_submitted_it` in `tests/jobs/protected_runs/test_protect_slurm_identity.py`.

**Cost.** One `scontrol` for each task of an array, and each requeued job.
