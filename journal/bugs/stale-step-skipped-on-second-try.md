# A stale step was skipped by the next submission

**Problem.** After a finished script, the user removes `saved/solve` and submits. That job rightly refuses to skip `merge`. The same `sbatch` again skips both steps, and completes with the old result.

**Cause.** A step was compared only with the steps that this batch job had run.

**Fix.** A step's folder lists its predecessors: the neighbours that any job had passed when it first came to this step. The step is stale if one of them has been started since it finished. That holds in every later job, and outside Slurm.

Having a step that starts mark all its finished neighbours was considered. The tasks of a job array that share a parent folder would then refuse each other's steps.
Comparing the two finishes would refuse steps that a script runs side by side.

**Test.** `tests/jobs/protected_runs/test_protect_steps.py`.

**Left.** The comparison is of two files' times, so a copy of the folders that does not keep those may be refused.

## A step that is put in

Outside Slurm, or within one allocation, a step that was put in between two finished ones counted as the last, since nothing told one run of the script from the next.
A step now notes the processes above its `mpiexec`, up to an interactive shell or the end of the session. Those that were not there at its last visit are this run's.
A neighbour that this run has passed, and that has finished since that visit but not in the same run, was put in before it.

| Considered | Against it |
|---|---|
| Count only the steps that were passed since their own predecessors | In `mesh; a; mesh; b; merge` it leaves `a` out of those of `merge`, and it misses a step that is put first |
| Take the parent, or the process group, for the run | `$(…)`, `timeout` and a shell's last command have others, and a driver's scripts share one group |

Steps that are typed one by one at a prompt are no script, and keep the order in which they first finished.
