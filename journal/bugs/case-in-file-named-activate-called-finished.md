# A case was called finished if its settings file was named like `activate`

**Showed.** With its variable only in `activated-sludge.cfg`, a second case exited with 0 and never ran.

**Found by.** An independent tester of [the search in data files](case-in-data-file-called-finished.md).

**Cause.** All names that begin with `activate` were passed over, for the sake of a virtual environment's script.

**Fix.** Only the names of those scripts are.

**Test.** `test_a_data_file_may_be_named_much_like_a_virtual_environments_script`.

**Cost.** None.

Reproducers: `case-in-file-named-activate-called-finished`.
