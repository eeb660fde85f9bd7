# A job that failed amid a checkpoint wrote nothing

**Showed.** A protected job called `MPI_Abort` with checkpoint 5 confirmed in memory, and left only checkpoint 1 on disk.

**Found by.** The outside check of e21f217d, on the store (model-run).

**Cause.** The end asked for a flush of the confirmed version. The commit of the next answered that wait, and the job took the answer for the flush's end.

**Fix.** It asks for the committed version, and again whenever that changes.

**Test.** `test_a_protected_job_that_fails_amid_a_checkpoint_writes_the_newest` in `tests/jobs/checkpoints/test_last_flush.py`.

**Cost.** None.

Reproducers: failed-job-drops-checkpoints-while-one-is-under-way
