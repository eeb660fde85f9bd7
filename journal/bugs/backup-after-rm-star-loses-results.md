# After `rm -r *` and a backup, the job skipped results

**Showed.** The job went on from the later checkpoint among the earlier files, and never made the missing result again. The reproducer is `backup-after-rm-star-loses-results`.

**Found by.** A second outside check of 3982b716, on the operator's tools (model-run).

**Cause.** `rm -r *` leaves the journal, so the backup's merged with it, as in [this bug](backup-over-stopped-run-revives-removed-files.md).

**Fix.** The same. The refusal says that hidden files count.

**Test.** `test_a_backup_among_a_later_jobs_leavings_is_refused_until_they_have_gone` in `tests/jobs/protected_runs/test_protect_backups.py`.

**Cost.** None.
