# A protected script that called mpiexec was never saved

**Showed.** `mpiexec --protect -n 1 ./chain.sh` took no checkpoint, and a kill went back to the start. The other way round, with two MPI programs in turn
in the ranks' script, the second said "this node's agent is gone".

**Cause.** The outer job's rank never calls `MPI_Init`. The second program found the channel that the first had used up.

**Fix.** An `mpiexec` that can claim a protected rank's channel ends that job, and names [the way to run such a script](../job-steps.md).
A program that inherits a channel without the mark of an unclaimed one says that another has called `MPI_Init`.

**Test.** `tests/jobs/protected_runs/test_protect_steps.py`.
