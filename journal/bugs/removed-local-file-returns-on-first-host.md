# A removed scratch file was there again when its rank returned to its first host

**Showed.** After two resumes, the rank appended to the stale copy, with status 0.

**Found by.** The outside check of 3982b716, on hosts and their own disks (model-run).

**Cause.** A new run's tracer knew nothing of the copies that an earlier one had left.

**Fix.** [Each restore compares the disk's ledger with the checkpoint](../carried-files.md#what-a-restore-leaves-on-a-disk). A copy that somebody has edited since is kept, and named.

**Test.** `test_a_resume_on_a_first_host_does_not_find_a_file_that_the_job_has_removed`, in `tests/jobs/protected_runs/test_protect_returning_hosts.py`.

**Cost.** That of the ledger: a symbolic link for each name on a host's own disk.

Reproducers: removed-local-file-returns-on-first-host
