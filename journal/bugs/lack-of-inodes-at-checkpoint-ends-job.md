# A checkpoint ended the job if the working folder had no inode left

**Showed.** A quota on files was used up for 3 s, and a checkpoint with `--checkpoint-dir` failed for good.

**Found by.** The outside check of 3982b716, on protected files (model-run).

**Cause.** The marks of a run were made outside `with_room`, and on a thread that had no leave to wait.

**Fix.** They wait for room. The worker that syncs a checkpoint reports its wait through the main loop.

**Test.** `test_a_checkpoint_waits_for_an_inode`.

**Cost.** None.

Reproducers: lack-of-inodes-at-checkpoint-ends-job
