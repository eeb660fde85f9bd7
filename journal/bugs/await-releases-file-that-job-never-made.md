# `tocsin await` released an old file that the job never made

**Found by.** A model, testing as a user would.

**Showed.** The job succeeded with two days, and last week's `day3` passed for its third.

**Cause.** The note of success had only the time of the end, and covered every older file.

**Fix.** [The note has the run's start too](../await.md#whose-word-counts).

**Cost.** None.

**Test.** `test_only_what_the_run_has_written_is_released` in `tests/jobs/protected_files/test_protect_await.py`.
