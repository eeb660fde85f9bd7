# After a rollback, each checkpoint of a full node paused eight times as long

**Showed.** 48 ranks that keep one copy paused for 0.17 s, and after one kill for 1.44 s, for the rest of the run.

**Found by.** A model, testing as a user would.

**Cause.** A thread of the library holds the board's robust mutex. After a restore another thread takes the new board's, at the same address, so the first one's list led into the second's and never ended. A loan followed it for 2,048 links, and each read stopped for the tracer.

**Fix.** The restore empties the first holder's list. A loan also reads the lists without a call that stops. The pauses are now 0.20 and 0.19 s.

**Test.** `test_a_checkpoint_wakes_the_tracer_no_more_often_after_rollbacks` in `tests/jobs/protected_processes/test_protect_costs.py`, for each tier.

**Cost.** None.
