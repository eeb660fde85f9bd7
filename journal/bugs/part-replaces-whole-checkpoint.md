# A part of the job replaced the whole job's checkpoint

**Showed.** All ranks confirmed a checkpoint on disk. The upper half then saved on a communicator of its own, which removed the
others' blocks from memory and disk.

**Found by.** A tester of the core.

**Cause.** Only a part asked for the claim to the job's one series, so after the whole communicator it was still the first to ask.

**Fix.** Each process remembers rank 0 of the first communicator on which it has restored since the last shrink. A communicator
without that process is refused, as `recovery.h` says (`recovery/series_claim.cpp`).

**Test.** `test_a_part_may_not_replace_what_the_whole_job_has_saved` in `tests/jobs/checkpoints/test_checkpoint_usage.py`.

**Cost.** One more small allreduce in each restore.

Reproducers: part-replaces-whole-checkpoint
