# A folder that was full for 3 s ended the job

**Showed.** Images went straight to the folder, whose disk was short of room when a checkpoint began. The job ended at once.

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** The store turned to memory, which had no room either, and the agent took every failed reservation for a lasting obstacle.

**Fix.** A host that has no room says so in the vote that opens a checkpoint. All hosts put the checkpoint off, name the wait, and try again. A shared folder that has failed for `--outage-timeout` ends the job.

**Test.** `test_a_folder_that_is_full_for_a_while_puts_the_checkpoint_off` in `tests/jobs/protected_jobs/test_protect_folder_tier.py`.

**Cost.** None.

Reproducers: briefly-full-folder-ends-job
