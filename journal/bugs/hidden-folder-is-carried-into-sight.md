# A folder that a rollback had hidden was carried into sight

**Showed.** On the next host the rank's `mkdir` failed, and it skipped a step.

**Found by.** The outside check of 3982b716, on hosts and their own disks (model-run).

**Cause.** The list of folders did not ask whether one was hidden.

**Fix.** A hidden folder has no owner, and so is not listed.

**Test.** `test_a_folder_that_a_rollback_has_hidden_is_not_carried`, in `tests/jobs/protected_runs/test_protect_returning_hosts.py`.

**Cost.** None.

Reproducers: hidden-folder-is-carried-into-sight
