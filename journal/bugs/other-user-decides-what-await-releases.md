# Another user decided what `tocsin await` released

**Found by.** A model, testing as a user would.

**Showed.** A note with a future time, in a scratch folder above the job's, released a half-written file.

**Cause.** Notes were read in every folder up to `/`, whoever could set them.

**Fix.** The folder of notes must be the user's own. An attribute counts only on the command's working folder, or on one that is the user's and not writable by all.

**Cost.** A run that has ended in somebody else's folder is seen only by a command that runs there.

**Test.** `test_the_notes_on_a_folder_that_others_can_change_count_for_nothing` in `tests/jobs/protected_files/test_protect_await.py`.
