# A power cut after the resume of a moved run lost the run

**Found by.** A model, testing as a user would.

**Showed.** A new checkpoint was confirmed on disk, and after the cut an output and the job's record were empty. The record passed for one of 0.2.0.

**Cause.** A checkpoint synced only what the job had changed, and nobody had synced the copy.

**Fix.** The first checkpoint after a resume syncs each file system that has the run's checkpoints, undo records or ignored files. A blank record is called damaged.

**Cost.** One `syncfs` for each host and file system, while the ranks run. It also waits for other programs' unwritten data there.

**Test.** `test_a_checkpoint_of_a_run_that_has_just_been_copied_outlasts_the_power` in `tests/jobs/protected_runs/test_protect_resuming.py`.
