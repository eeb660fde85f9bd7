# A flush that had failed once was never tried again

**Showed.** The disk was full for a moment, during the flush of checkpoint 2. The job called `MPI_Abort` 5 s later, and the next went on from checkpoint 1.

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** The root, and the agents at the end of a job, held a failure against the version and not against that one try.

**Fix.** The root tries again after 4 s, and then at doubling intervals of up to ten minutes. `tocsin_wait` and the job's end each ask for a try at once, and do not accept a failure from before they asked.

**Test.** `test_a_flush_that_found_no_room_is_tried_again` in `tests/jobs/protected_runs/test_protect_flushes.py`, and `AWaitThatBeginsAfterAFlushHasFailedGetsATryOfItsOwn` in `tests/store/server_test.cpp`.

**Cost.** Those tries. Ranks that call `tocsin_wait` at different times may get different answers.

Reproducers: failed-flush-is-never-tried-again
