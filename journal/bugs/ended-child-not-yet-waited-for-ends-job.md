# A child that had ended, but was not yet waited for, ended a protected job

**Showed.** A rank started a short command, as by Python's `Popen`, and collected its status at the end of the run. With no fault, the job ended at its first checkpoint, saying that the child could not be saved.

**Found by.** An independent tester of the clients and connectors.

**Cause.** Every child of a rank was an obstacle. A restore could already make an ended child again, but did so only for wrappers.

**Fix.** Up to 32 children that have ended are saved as relatives. Four jobs that used `fork`, `popen` and `system` through 30 kills each gave the statuses and the counts of `SIGCHLD` of a run without faults.

**Test.** `test_a_rank_can_wait_after_a_rollback_for_children_that_had_ended`.

**Cost.** None.

Reproducers: `ended-child-not-yet-waited-for-ends-job`.
