# A later run's files were looked for only in the working folder

**Showed.** A job that appends to `../results` had a record twice after a backup was put back. The reproducer is `backup-misses-later-files-outside-working-folder`.

**Found by.** A second outside check of 3982b716, on the operator's tools (model-run).

**Cause.** Nothing recorded where else the job wrote.

**Fix.** A clean stop lists each folder in which the job has changed a file, and a resume from a copy searches those too ([design](../undo-records-beside-files.md#a-backup-over-a-later-run)).

**Test.** `test_a_backup_among_a_later_jobs_leavings_is_refused_until_they_have_gone` in `tests/jobs/protected_runs/test_protect_backups.py`.

**Cost.** A clean stop lists those folders, for a second at most. A new file of the user's own in one of them refuses a resume from a backup, until `--adopt-files` is given.
