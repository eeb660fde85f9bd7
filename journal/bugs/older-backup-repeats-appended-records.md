# A backup of the checkpoint folder repeated what a later run had appended

**Showed.** A stopped job's folder was backed up, the job ran on, and the backup was put back. The next run exited with 0, and its
log had a whole stretch twice.

**Found by.** A tester of the operator's tools. Another broke the first fix in two ways: it went by a file's time of birth, so it
missed older files and refused a whole job that had been archived.

**Cause.** A file that is longer than the checkpoint left it, after the undo, was taken to hold a note of the user's. But the
records of the later run were in the folder that had been lost.

**Fix.** Marks in the journal that nothing touches show by their times whether it is a copy. If so, the job does not go on with a
listed file that has grown, nor append to any that was written between the checkpoint and this run. It names the file and the
cure. Nothing is left that could tell the job's bytes from the user's.

A third tester found that one more stop made the job forget that stretch of time. Each checkpoint now carries it on, also to a host that takes ranks over
(`test_one_more_stop_does_not_make_a_job_forget_that_it_came_from_a_backup`).

**Test.** `test_a_backup_does_not_repeat_what_a_later_run_has_appended` and `test_a_job_resumes_from_an_archive_of_all_its_files`
in `tests/jobs/protected_runs/test_protect_resuming.py`.

**Cost.** With a folder that was copied, a note that the user has added to such a file is refused too, and so is a copy of the
file that has not kept its time. A checkpoint holds each host's time. A snapshot that is rolled back keeps all times,
so it takes [the register of runs](original-folder-after-its-copy-repeats-records.md) to notice that.

A third tester showed that a program which appends as Fortran does, by a seek to the end, was missed. Such a file is now checked at each write.
So is one that is open across a later stop and resume, which the review of this fix suspected
(`test_a_file_that_is_open_across_that_stop_is_checked_at_its_first_write`).

Reproducers: backup-repeats-fortran-append, older-backup-repeats-appended-records, backup-repeats-in-unlisted-file, copied-job-folder-is-refused, backup-forgotten-after-one-stop
