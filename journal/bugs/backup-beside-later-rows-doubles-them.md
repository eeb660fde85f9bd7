# A backup resumed on rows that a later job had appended

**Showed.** The backup was put back by `cp -au`, or was a snapshot by `cp -al`. The job warned that somebody had added to its table, and added the same rows again.

**Found by.** A model, testing as a user would.

**Cause.** The search for what a later job had left looked only for new names.

**Fix.** It also finds a file that was written while the backup was away. A snapshot by hard links shares the clock of the journal, which shows a later job by having grown.

**Cost.** If a job has run since the backup, any file that has been edited in place needs `--adopt-files`, as a new one already did.

**Test.** `test_a_backup_does_not_go_on_with_rows_that_a_later_job_has_added`.
