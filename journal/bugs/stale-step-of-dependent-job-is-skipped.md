# A stale step was skipped if the earlier one was another batch job

**Found by.** A model, testing as a user would.

**Showed.** A chain of two jobs was submitted again with a new mesh, and the solver's old result stayed.

**Cause.** Only steps of the same batch job counted as predecessors.

**Fix.** A step comes after all neighbours that had ended when it began, but for other tasks of its array. See [the design](../script-of-steps.md).

**Cost.** Unrelated jobs in one parent folder can make each other stale when they are submitted again.

**Test.** `test_a_step_of_an_earlier_batch_job_counts_unless_that_is_another_task`.
