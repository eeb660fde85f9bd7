# A resume without the undo records repeated what had been appended

**Showed.** After `chmod -R g+r`, a resume advised moving `DIR/undo` away. Once that was done, the job undid nothing, and exited with 0 and a stretch twice. A
tester of the latest fixes found it.

**Cause.** The job's own journal was taken for something in its way, and a new one for a sign that nothing had happened since the checkpoint.

**Fix.** The message now advises `chmod`. A journal that does not know the checkpoint's writer counts as [a copy](older-backup-repeats-appended-records.md), so
the job appends to no file that has been written since.

**Test.** `test_a_job_whose_undo_records_are_gone_does_not_repeat_what_it_has_appended`, in `tests/jobs/test_protect_resuming.py`.

**Cost.** With checkpoint folders on the hosts' own disks, a host that takes over another's ranks also refuses to append to a file that the user has changed
between the runs.

**Left.** As with a backup, the lost run's other changes to files that the checkpoint does not list stay.

Reproducers: missing-undo-folder-repeats-records
