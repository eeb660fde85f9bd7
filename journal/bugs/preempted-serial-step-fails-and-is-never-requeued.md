# A script that was preempted in a serial step never ran again

**Found by.** A model, testing as a user would.

**Showed.** The step could not be saved, and exited with 1 in the `GraceTime`. The job was FAILED.

**Cause.** Slurm does not requeue a script that exits in that time.

**Fix.** In a `GraceTime`, `mpiexec` does not return from a run that has not succeeded.

**Cost.** None.

**Test.** `test_slurm_decides_what_follows_a_preemption_with_a_grace_time` in `tests/jobs/protected_runs/test_protect_requeue.py`.
