# A running job's rewind removed finished results

**Showed.** A job began to crash for a cause outside it. It went back to its first checkpoint, which removed five results and voided its checkpoints on disk, and ended all the same. An edited result or input, or a node's loss, ended a job amid its rewind. And a rewind after an earlier rollback missed an edited input.

**Found by.** The outside check of b1132692, on the store (model-run).

**Cause.** That commit let a running job go back to an older checkpoint, by itself or at a command. It gave up the newest before it knew that the older would do.

**Fix.** Both ways are taken out. To limit the first to SIGUSR1 and SIGUSR2 was not enough (deca6963). A safe one needs four things:

- evidence from the tracer that the rank was sent that very signal between the two versions;
- a check of the whole undo, and of the inputs, before anything is voided;
- parity for the older version before the newest goes;
- a rollback that remembers which inputs were read before its version (`Inputs::restore`).

A job with a folder now [has such a way](../fallback-checkpoints.md#trying-an-older-one).

**Test.** `test_a_fault_outside_the_job_costs_no_result_and_no_checkpoint` in `tests/jobs/protected_jobs/test_protect_fallbacks.py`.

**Cost.** A job without a folder again has no way back.

Reproducers: crash-loop-removes-all-results, refused-rewind-strands-the-run, second-rewind-misses-edited-input, rewind-past-edited-input-ends-job, node-lost-in-rewind-ends-job
