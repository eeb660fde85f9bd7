# A move opened private files to the user's whole primary group

**Showed.** A user outside the project read a file of mode 660, and one behind an access list.

**Found by.** The outside check of 3982b716, on security (model-run).

**Cause.** Only the mode was carried, so its group bits went to another group.

**Fix.** The group and the extended attributes are carried too, and inherited lists are dropped. If the group or a list cannot be set, only the owner has access.

**Test.** `test_an_ordinary_users_entries_keep_their_groups_and_access_lists`, in `tests/jobs/protected_runs/test_protect_returning_hosts.py`.

**Cost.** One `listxattr` for each carried entry at each checkpoint.

Reproducers: carried-file-opens-to-other-group
