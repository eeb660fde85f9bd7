# A rank that was out of descriptors ended the job

**Showed.** A job under `recovery.h` ended though it had a spare, with status 15 or with "an error that recovery cannot cure".

**Found by.** The review of b32fbab.

**Cause.** Only a failure inside `tocsin_recover` made the rank exit. In an MPI call it aborted the job, and in a checkpoint or a restore it was
returned, so that the rank voted to give up.

**Fix.** Once `tocsin_start` has been called, an error that an MPI call cannot go on from ends only its process. So does a lack of descriptors in any
call of `recovery.h`.

**Test.** `test_a_rank_that_runs_out_of_descriptors_is_replaced` in `tests/jobs/faults/test_crash_loops.py`.

**Cost.** If the limit is too low for any rank, the job ends only after the tries that any crash gets.

Reproducers: rank-without-descriptors-ends-job
