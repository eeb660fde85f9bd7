# A finished job removed the user's files

**Showed.** With `--checkpoint-dir .`, a job that succeeded removed `version-*`, `undo/` and `job.0`. A file named `finished` made it exit with 0 without running.

**Cause.** The folder's own files had common names, and were removed by prefix.

**Fix.** They are now named `.tocsin-*`. Only a folder whose whole name is that of a flush is removed, through `store::Folder`. A folder that has an `undo` or a flush, but
no record of a protected job, is refused before anything is written.

**Test.** In `tests/jobs/test_checkpoint_folder.py`: `test_the_users_own_files_in_the_folder_stay` and `test_a_folder_with_an_undo_of_the_users_is_refused`.

**Cost.** A change of format: the folder of an older build is refused.

**Left.** A file that the user puts inside the folder of one flush is still removed with it.

Reproducers: checkpoint-dir-deletes-user-files, checkpoint-dir-removes-users-files
