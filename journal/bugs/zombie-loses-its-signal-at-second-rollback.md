# A killed child seemed to have exited with 0 after two rollbacks

**Showed.** `wait` gave 0 for a child that `SIGTERM` had ended. It took an ordinary user.

**Found by.** The test suite, once it ran as an ordinary user.

**Cause.** A restore makes such a zombie undumpable, so that it leaves no core. `/proc` then hides its status from the next checkpoint.

**Fix.** The tracer notes the status that it is told at the end of each process.

**Test.** `test_a_rank_can_wait_after_a_rollback_for_children_that_had_ended`.

**Cost.** None.
