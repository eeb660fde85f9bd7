# A job that ended in a subfolder made `tocsin await` release an open file

**Showed.** A model had `out/day` open. A short protected job ran in `out` and succeeded, and `tocsin await out/day` returned 0 at once.

**Cause.** The command stopped at the nearest folder with a say. That was the short job's note of its end, which hid the model's journal.

**Fix.** Every journal and every note of a failure above the file, or above the current folder, can hold the file back. A note of success counts only if there is no journal at all.
Only the nearest journals can vouch for a file: to a long job further up, an inner job's file of yesterday looks like its own.

**Test.** In `tests/jobs/protected_files/test_protect_await.py`: `test_a_job_that_ends_in_a_nearer_folder_does_not_hide_the_writer`.

**Cost.** A job below another's working folder waits for that one's checkpoints too. If that run is stopped or has failed, the command may fail, and says why.
