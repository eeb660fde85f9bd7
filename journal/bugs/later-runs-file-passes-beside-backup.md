# A later run's file with an old time passed beside a backup

**Showed.** The job met a file that a later run had staged by `cp -p`, and skipped a step. The reproducer is `later-runs-file-passes-beside-backup`.

**Found by.** A known issue of 0.3.0, reproduced by the outside check of 3982b716 (model-run).

**Cause.** A file that was older than its inode was taken to have come with the backup.

**Fix.** A clean stop notes the names in the folders that the job has changed. Any other name counts, whatever its file's time.

**Test.** `test_a_backup_among_a_later_jobs_leavings_is_refused_until_they_have_gone` in `tests/jobs/protected_runs/test_protect_backups.py`.

**Cost.** That of [the lists](backup-misses-later-files-outside-working-folder.md).
