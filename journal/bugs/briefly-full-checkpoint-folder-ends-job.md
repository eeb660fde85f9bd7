# A checkpoint folder that was full for two seconds ended the job

**Found by.** A model, testing as a user would.

**Showed.** A job with `--if-finished skip >log` ended with 1, though its log's disk had room.

**Cause.** The first error in writing the transcript was final.

**Fix.** A transcript, and a step's `--output-dir`, wait for room until `--outage-timeout`. The launcher's copy of a stream waits in memory, and holds nothing up. See [the design](../script-of-steps.md).

**Cost.** With `--requeue`, ranks that print wait while the folder is full.

**Test.** `test_a_checkpoint_folder_that_is_full_for_a_while_costs_no_output`.
