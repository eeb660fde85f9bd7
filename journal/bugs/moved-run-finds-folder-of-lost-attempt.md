# A moved run found the folders of its lost attempt

**Showed.** A crashed run was moved, with a link in its place. Its program skips work whose folder exists, and the job succeeded without that result.

**Found by.** A model, testing as a user would.

**Cause.** The undo hid the folder by its old path, and the tracer looked up the new one.

**Fix.** Paths that an earlier job has stored are [translated as they are read](../moved-runs.md).

**Cost.** A resume reads one link for each path in its undo records. Each symbolic link that the job makes, and each folder that it renames, leaves an empty file in the journal.

**Test.** `test_a_moved_run_ends_with_the_files_of_an_undisturbed_one`.
