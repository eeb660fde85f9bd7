# A resume did not make the files of a cleaned `$TMPDIR` again

**Showed.** A job was requeued on the same hosts after `$TMPDIR` had been removed. It ended with status 0, and its result lacked a part that the checkpoint had.

**Found by.** The outside check of 3982b716, on hosts and their own disks (model-run).

**Cause.** A file was made again only if the disk's journal lacked the old writer's signature. The journal lies at the top of the disk, and outlasted the folder.

**Fix.** [Each restore compares the disk's ledger with the checkpoint](../carried-files.md#what-a-restore-leaves-on-a-disk), and makes what is missing. If all of the job's entries have gone, the undo of a killed run leaves them to that step.

**Test.** `test_a_resume_makes_again_what_the_scheduler_has_cleaned`, in `tests/jobs/protected_runs/test_protect_returning_hosts.py`.

**Cost.** Every rollback fetches and checks the carried files' shard.

Reproducers: resume-skips-carried-files-of-cleaned-tmpdir
