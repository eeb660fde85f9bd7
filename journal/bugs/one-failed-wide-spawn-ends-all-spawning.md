# One wide spawn that failed ended all spawning on its node

**Showed.** After 32 children had ended before `MPI_Init`, every later spawn was refused.

**Found by** the outside check of 3982b716, on the MPI calls (model-run).

**Cause.** The limit of 16 counted processes, and only a spawn could reset it.

**Fix.** Processes that were started together count once, and `MPI_Comm_spawn` may try again after 10 s.

**Test.** `tests/jobs/mpi/test_endless_waits.py`.

**Cost.** A repair whose replacements cannot start takes up to 16 rounds to give up, whatever their number.

Reproducers: `one-failed-wide-spawn-ends-all-spawning`.
