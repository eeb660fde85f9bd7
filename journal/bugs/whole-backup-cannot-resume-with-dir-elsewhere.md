# A whole backup could not be resumed if its checkpoint folder was on another disk

**Showed.** The working folder and `--checkpoint-dir`, on two disks, were backed up after a stop. The job ran on, and both were put back. Every attempt to resume
then ended with "no longer has the records of that checkpoint", and nothing cured that but `--protect-ignore` of the whole disk.

**Found by.** A tester of the operator's tools.

**Cause.** The journal of the outputs lies near the top of their file system, outside the backup, and had gone on with the later runs.

**Fix.** If a journal knows runs that the checkpoint folder does not, and cannot undo them, the message names a mark by which the user says that the files have
been put back. The journal's records are then dropped, and the outputs are judged by their states, as for any copy of the folder.

It is not done unasked: those runs may have changed files anywhere on that file system, and the records that would say which are gone.

**Test.** `test_a_whole_backup_resumes_on_the_users_word_though_a_journal_elsewhere_has_gone_on`, in `tests/jobs/protected_runs/test_protect_resuming.py`.

**Cost.** One refusal and one `touch` for each backup that is put back.

Reproducers: whole-backup-cannot-resume-with-dir-elsewhere
