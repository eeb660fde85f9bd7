# A backup over a stopped run brought back files that the job had removed

**Showed.** A job did the tasks a, b and b, with status 0, after an archive of its first stop had been unpacked over its second. The reproducer is `backup-over-stopped-run-revives-removed-files`.

**Found by.** A second outside check of 3982b716, on the operator's tools (model-run).

**Cause.** Only the mark of the latest stop was asked whether it was a copy. The archive had merged with the later journal, whose mark was still the original.

**Fix.** Any mark that has been copied in since the last job began refuses the resume. So does a `clock` that is shorter than it was at the last stop, which catches programs that leave links alone.

**Test.** `test_a_backup_among_a_later_jobs_leavings_is_refused_until_they_have_gone` in `tests/jobs/protected_runs/test_protect_backups.py`.

**Cost.** None.
