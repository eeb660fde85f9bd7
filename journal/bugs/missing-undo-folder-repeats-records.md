# A resume without the undo records repeated what had been appended

**Showed.** After `chmod -R g+r`, a resume advised moving `DIR/undo` away. Once that was done, the job undid nothing, and exited with 0 and a stretch twice. A
tester of the latest fixes found it.

**Cause.** The job's own journal was taken for something in its way, and a new one for a sign that nothing had happened since the checkpoint.

**Fix.** The message now advises `chmod`. A journal that does not know the checkpoint's writer counts as [a copy](older-backup-repeats-appended-records.md), so
the job appends to no file that has been written since.

**Test.** `test_a_job_whose_undo_records_are_gone_does_not_repeat_what_it_has_appended`, in `tests/jobs/protected_runs/test_protect_resuming.py`.

**Cost.** With checkpoint folders on the hosts' own disks, a host that takes over another's ranks also refuses to append to a file that the user has changed
between the runs.

**Then.** A file that the job reads and replaces, such as a counter, was updated twice, as the author of this fix had suspected. The job now remembers which files
from that time it has read, across checkpoints, and ends before it truncates, renames or removes one
(`test_without_its_undo_records_a_job_does_not_update_a_file_twice`). It costs a refusal, with its cure, if that file was the user's message to the job.

**Later.** Without the records, nothing tells a file that the lost run has removed, or one that the job only reads, from the user's own change. So the job now
[takes the user's word](resume-over-a-lost-run.md) first.

Reproducers: missing-undo-folder-repeats-records
