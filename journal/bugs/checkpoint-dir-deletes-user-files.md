# A finished job removed the user's files

**Showed.** With `--checkpoint-dir .`, a job that succeeded removed `version-*`, `undo/` and `job.0`. A file named `finished` made it exit with 0 without running.

**Found by.** The review of b32fbab.

**Cause.** The folder's own files had common names, and were removed by prefix.

**Fix.** They are now named `.tocsin-*`. Only a folder whose whole name is that of a flush is removed, through `store::Folder`. A folder that has an `undo` or a flush, but
no record of a protected job, is refused before anything is written.

**Test.** In `tests/jobs/protected_runs/test_checkpoint_folder.py`: `test_the_users_own_files_in_the_folder_stay` and `test_a_folder_with_an_undo_of_the_users_is_refused`.

**Cost.** A change of format: the folder of an older build is refused.

**Then.** A file that the user had put inside the folder of one flush was still removed with it. Now only the parts and the commit record go, and the folder
stays if it holds more. Test: `test_a_file_of_the_users_inside_a_checkpoint_stays`.

Reproducers: checkpoint-dir-deletes-user-files, checkpoint-dir-removes-users-files, users-file-inside-a-checkpoint-is-removed
