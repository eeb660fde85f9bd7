# A serial step missed a time limit that had been cut

**Found by.** A model, testing as a user would.

**Showed.** The job ended as TIMEOUT, and was not requeued.

**Cause.** The last resort asked for the limit every 300 s, and never if there had been none.

**Fix.** It asks as often as the launcher does, by the same function.

**Cost.** One more question to the controller each minute.

**Test.** `test_a_serial_step_notices_a_limit_that_is_cut_and_asks_a_busy_controller_again` in `tests/jobs/protected_runs/test_protect_requeue.py`.
