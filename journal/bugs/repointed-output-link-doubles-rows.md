# A link that was pointed at a copy of the output folder doubled rows

**Showed.** After a crash the user copied the output folder to a larger disk, and pointed the link there. The undo took back the old folder, and the program appended to the new one.

**Found by.** A model, testing as a user would.

**Cause.** Records held only real paths.

**Fix.** Each link on the way to an output is [noted in the journal](../moved-runs.md#links-to-outputs), and compared before a restore changes anything.

**Cost.** Each open for writing reads the path as it was given, and the links on it if there are any. A resume is refused if such a link leads elsewhere while the old folder exists.

**Test.** `test_a_moved_run_ends_with_the_files_of_an_undisturbed_one`, `test_a_rollback_does_not_go_on_in_a_copy_of_its_lost_work`.
