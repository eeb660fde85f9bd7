# A serial step that met the time limit ended the batch job

**Problem.** If the limit fell in a step that never calls `MPI_Init`, such as `reconstructPar`, the job ended as TIMEOUT and was not requeued, although the step would have fitted a new allocation.

**Cause.** The stop before the limit waits for a checkpoint, which such a program never allows. Slurm's own signal then rules out the requeue.

**Fix.** Under `--requeue`, a run that is still there five seconds before the limit has its batch job requeued, whatever kept it from stopping. It goes back to its last checkpoint, or to its start.
A run that has had 95% of the allocation and has saved nothing is not requeued, and the limit of three tries without progress applies.

Giving the step up when the stop is first asked for would throw away one that finishes in the five minutes that are left.

**Test.** `tests/jobs/protected_runs/test_protect_requeue.py`.

**Cost.** One `scontrol show job` every five minutes.

**Left.** A limit that is lowered to less than five minutes away may be noticed too late for this.
