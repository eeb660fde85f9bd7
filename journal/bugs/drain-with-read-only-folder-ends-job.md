# A drain ended the job if a carried folder was read-only

**Showed.** "Permission denied", for a user other than root.

**Found by.** The outside check of 3982b716, on hosts and their own disks (model-run).

**Cause.** A folder got its mode before its files were made.

**Fix.** Folders get their modes last, the deepest first.

**Test.** `test_an_ordinary_users_entries_keep_their_groups_and_access_lists`, in `tests/jobs/protected_runs/test_protect_returning_hosts.py`.

**Cost.** None.

Reproducers: drain-with-read-only-folder-ends-job
