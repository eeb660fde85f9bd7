# A step with `>>table` succeeded without a host's rows

**Found by.** A model, testing as a user would.

**Showed.** One `srun` was lost. Its host went on, the table got one row of three, and the status was 0.

**Cause.** Only a step with `>` or a pipe failed for a gap.

**Fix.** Before a step succeeds, its files are mended from the nodes' transcripts. See [the design](../script-of-steps.md).

**Cost.** The transcripts are read once at each step's end.

**Test.** `test_rows_that_a_host_could_not_send_are_in_the_table_when_the_step_succeeds`.
