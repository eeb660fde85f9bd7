# A script's later lines ran before the requeue

**Found by.** A model, testing as a user would.

**Showed.** `mv result published` published half a result, and the resume was refused.

**Cause.** `mpiexec` returned 2 s after Slurm's SIGTERM, which a shell with `trap : TERM` outlives.

**Fix.** Once the job has been requeued, by whomever, `mpiexec` [waits to be killed](../asking-slurm.md#after-a-requeue), or for its shell's end.

**Cost.** A script with that trap holds its nodes for `KillWait`. `protect.sbatch` uses `exec`, and does not.

**Test.** `test_the_later_lines_of_a_script_that_traps_sigterm_wait_too` in `tests/jobs/protected_runs/test_protect_requeue.py`.
