# A step whose folder had been removed was refused in a requeued job

**Found by.** A model, testing as a user would.

**Showed.** The user removed a cancelled script's folders and submitted it again. After a requeue in the first step, the second was refused for its empty folder.

**Cause.** Any requeued job took old undo records for its own.

**Fix.** It does so only if the records name this batch job. See [the design](../script-of-steps.md).

**Cost.** None.

**Test.** `test_a_requeued_job_starts_a_step_afresh_that_only_another_job_had_saved`.
