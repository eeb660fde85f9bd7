# A lost host took rows of a step's table with it

**Found by.** A model, testing as a user would.

**Showed.** A row was held up on its way to the launcher, a checkpoint was confirmed, and the host was lost. The table lacked the row, with status 0.

**Cause.** With an `--output-dir`, which `--step` implies, a checkpoint did not wait for the launcher, so no gap was noted.

**Fix.** Before a step succeeds, what was delivered is compared with the transcripts, and mended. Its checkpoints also wait for the launcher, so that a gap is known where the transcripts are out of reach. See [the design](../script-of-steps.md).

**Cost.** A slow reader of a step's pipe now holds its checkpoints up, as it does for any other job.

**Test.** `test_rows_that_a_host_could_not_send_are_in_the_table_when_the_step_succeeds`.
