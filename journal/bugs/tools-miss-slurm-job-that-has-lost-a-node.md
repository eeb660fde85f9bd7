# No tool reached a Slurm job that had lost a node

**Found by.** A model, testing as a user would.

**Showed.** From the login node, `tocsin status --job 1` found no job.

**Cause.** `srun` prefers a node that has no step, which was the one that the job had left.

**Fix.** The command names a node on which the job has a step.

**Cost.** One more `squeue`.

**Test.** `test_a_job_that_has_lost_a_node_is_reached_from_the_login_node` in `tests/jobs/protected_runs/test_protect_slurm_identity.py`.
