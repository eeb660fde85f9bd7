# Skips put a renamed temporary folder back empty

**Showed.** One step filled `$TMPDIR/new`, and the next renamed that. After a cleaning, their skips left it without files.

**Found by.** A model, testing as a user would.

**Cause.** A rename moved only those paths below the folder that the same job had made.

**Fix.** It moves those that earlier steps have left too. A later step's `chmod` of such a file, and a file in the place of such a folder, were reported with this and are not mended.

**Test.** `test_a_temporary_folder_that_a_step_has_renamed_comes_back_with_its_files`.

**Cost.** Those files are copied again.
