# One flush without room dropped the scratch files from later checkpoints

**Showed.** The disk was full for a moment. The job could not resume from any of the next checkpoints once `$TMPDIR` had been emptied. No release had it.

**Found by.** An outside check of the fixes for hosts' local files (model-run).

**Cause.** [The first fix](large-scratch-file-prevents-stop-of-one-node-job.md) left the files out of 16 checkpoints, whatever had filled the disk.

**Fix.** They are tried again after each flush without them. Files of a size that has fitted before are left out only at a stop.

**Test.** `test_a_disk_that_was_full_for_a_while_gets_the_scratch_again`, in `tests/jobs/protected_runs/test_protect_large_scratch.py`.

**Cost.** If they never fit, only every second periodic checkpoint reaches the disk.

Reproducers: one-full-flush-drops-scratch-from-later-checkpoints
