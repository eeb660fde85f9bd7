# A moved run was ended for its own write

**Showed.** At the second resume after a move, each output that the job had rewritten counted as changed by somebody else. `--same-files` did not match a moved input either.

**Found by.** A model, testing as a user would.

**Cause.** The state under the new path never superseded the one under the old.

**Fix.** Paths that an earlier job has stored are [translated as they are read](../moved-runs.md).

**Cost.** As for [the hidden folders](moved-run-finds-folder-of-lost-attempt.md).

**Test.** `test_a_moved_run_ends_with_the_files_of_an_undisturbed_one`, `test_same_files_names_an_input_of_a_moved_run`.
