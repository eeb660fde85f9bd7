# A job whose flush never ended was requeued without end

**Found by.** A model, testing as a user would.

**Showed.** Six allocations in a row saved nothing.

**Cause.** Each began a new `version-*` folder, which counted as progress.

**Fix.** Only a flush that has been committed or salvaged counts.

**Cost.** None.

**Test.** `test_a_flush_that_has_not_ended_is_no_progress` in `tests/jobs/protected_runs/test_protect_requeue.py`.
