# An evicted node kept the requeued job out

**Showed.** A frozen node was evicted, and the job was saved and requeued. It failed for good, since the folder was "held by a job that is running".

**Found by.** The review of b32fbab.

**Cause.** The frozen node still held `flock` on its file.

**Fix.** The survivors remove the lock of a node that they evict. If they die first, its lease runs out: see [folder-locks.md](../folder-locks.md).

**Test.** In `tests/jobs/protected_runs/test_checkpoint_folder.py`: `test_an_evicted_node_keeps_no_later_job_out`.

**Cost.** None beyond [that of the leases](two-jobs-one-folder.md).

Reproducers: evicted-node-locks-out-requeued-job
