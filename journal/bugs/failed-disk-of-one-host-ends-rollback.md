# One host's failed checkpoint disk ended the job at the next rollback

**Showed.** Each host had its own `--checkpoint-dir`, and one disk began to give EIO, or turned read-only. Flushes went round it,
but the next rollback ended the job.

**Found by.** A tester of the operator's tools. Another showed that the first fix missed a read-only disk.

**Cause.** That folder also holds the host's home journal, and any error of a step on the files was fatal for the whole job.

**Fix.** Before such an error, the tracer tries to read and to touch its home journal. If it cannot, its node leaves the job, and
the others roll back without it.

**Test.** `test_a_host_whose_checkpoint_disk_has_failed_costs_only_itself` in `tests/jobs/protected_runs/test_protect_resuming.py`.

**Cost.** The node. If a folder that all share fails, each node now says so as it leaves.

Reproducers: failed-disk-of-one-host-ends-rollback, read-only-disk-ends-rollback
