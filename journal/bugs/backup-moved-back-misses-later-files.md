# A backup that was moved back resumed among a later run's files

**Showed.** After `mv backup/* run`, records were there twice, with status 0. The reproducer is `backup-moved-back-misses-later-files`.

**Found by.** A second outside check of 3982b716, on the operator's tools (model-run).

**Cause.** The birth of the stop's mark was taken for the backup's return. After `mv` it is the time at which the backup was made.

**Fix.** If a job may have started in the folder since the copy was made, the range reaches to the journal's ctime, which a rename sets.

**Test.** `test_a_backup_among_a_later_jobs_leavings_is_refused_until_they_have_gone` in `tests/jobs/protected_runs/test_protect_backups.py`.

**Cost.** On a file system without extended attributes, a file that the user makes between putting a backup back and a first resume that fails refuses the second.
