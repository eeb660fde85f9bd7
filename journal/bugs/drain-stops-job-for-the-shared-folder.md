# A drain parked all ranks until the shared folder had the checkpoint

**Showed.** With the file server stalled, one host's SIGTERM stopped the job for 32 s. Its crash stopped it for 4 s.

**Cause.** A departure waited for the flush whenever there was a folder. Only a disk that leaves with its host needs that.

**Fix.** The root [releases a host](../preemption.md#the-hand-over) with no flush if a host that stays has seen all parts of the last one, or if nothing is on disk yet. The flush is still begun.

**Test.** `test_a_drain_does_not_wait_for_a_shared_folder` in `tests/jobs/protected_jobs/test_protect_preemption.py`.

**Left.** If the last flush went round a slow node, or a resumed job has yet to confirm one, the folder is not known to be shared. The drain then waits for a flush, but for only 10 s without progress.

Reproducers: drain-stops-job-for-the-shared-folder
