# A host that joined with an emptied disk ended the job

**Showed.** At its rank's first write: the hidden folder "has been removed or replaced".

**Found by.** The outside check of 3982b716, on hosts and their own disks (model-run).

**Cause.** A disk counted as emptied only if the job's first file there had gone, and the restore had just made that again.

**Fix.** A newcomer forgets the uses of the journals that its local disks lack, and so does a restore that makes entries.

**Test.** `test_the_files_of_a_host_that_has_come_back_are_carried`, in `tests/jobs/protected_runs/test_protect_returning_hosts.py`.

**Cost.** None.

Reproducers: rejoin-with-emptied-disk-ends-job, rejoined-host-with-emptied-tmp-ends-job
