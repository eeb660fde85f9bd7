# `MPI_Abort` with the code 0 removed the checkpoints

**Showed.** The job was marked as finished, and the same command would not go on.

**Found by.** The review of b32fbab.

**Cause.** The status alone was taken for success.

**Fix.** A job has succeeded only if its result has no explanation either. The exit status is still the code that the program gave.

**Test.** In `tests/jobs/protected_runs/test_checkpoint_folder.py`: `test_an_abort_with_code_0_keeps_the_checkpoints`.

**Cost.** None.

Reproducers: abort-0-removes-checkpoints
