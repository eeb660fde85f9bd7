# A job counted as finished before its results were on disk

**Showed.** After a power cut the same command said that the job had finished. Its results were empty, and its checkpoints gone.

**Found by.** The review of b32fbab.

**Cause.** Outputs were synced only for a checkpoint. What was written after the last one was in memory when the mark was synced.

**Fix.** A host with ranks does not vote that its processes are gone before its tracer has synced all that they wrote (`Rollback::secure_results`).
The mark follows the agreement, so it follows every host's sync. A failed sync fails the job, and the checkpoints stay.

**Test.** `test_a_finished_jobs_results_outlast_the_power` in `tests/jobs/protected_runs/test_protect_resuming.py`, with a real loss of unsynced data
(`harness/power.py`).

**Cost.** With `--checkpoint-dir`, the job's end waits for its last outputs to reach the disk.

Reproducers: finished-mark-outruns-output
