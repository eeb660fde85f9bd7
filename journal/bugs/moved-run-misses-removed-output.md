# A moved run went on with an output that had gone

**Showed.** A table was compressed as the run was moved. The job appended to that name, and succeeded with half of the rows.

**Found by.** A model, testing as a user would.

**Cause.** The doubt about the table was filed under its old path.

**Fix.** Paths that an earlier job has stored are [translated as they are read](../moved-runs.md).

**Cost.** As for [the hidden folders](moved-run-finds-folder-of-lost-attempt.md).

**Test.** `test_a_moved_run_misses_an_output_that_has_gone`.
