# A job with one copy ended after two losses, though it had two spares

**Showed.** Two of six hosts were lost. The job either waited for a host beside idle spares, or was restored and ended at its next checkpoint.

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** Four nodes need more room for parity than six. The plan of the rollback held that against the spares, and a failed reservation ended the job.

**Fix.** The plan counts the parity as it was when the checkpoint was taken. A job that has a checkpoint and no memory for the next runs on, names the wait, and keeps trying.

**Test.** The last two tests in `tests/jobs/protected_jobs/test_protect_one_copy.py`.

**Cost.** Until it has room again, such a job goes back ever further at a fault, and its undo records grow.

Reproducers: one-copy-job-ends-after-two-losses
