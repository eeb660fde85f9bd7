# Folders and links were dropped if the new host lacked the folder above

**Showed.** After a drain, the rank's folders and links were missing, with a warning for each, and its output there was lost.

**Found by.** The outside check of 3982b716, on hosts and their own disks (model-run).

**Cause.** Only the code for regular files made the folders above. That for other entries went on after any error but `EEXIST`.

**Fix.** One list has all kinds of entry and the folders above them. If one cannot be made, another host is tried.

**Test.** `test_entries_move_with_their_modes_and_times_and_the_folders_above`, in `tests/jobs/protected_runs/test_protect_returning_hosts.py`.

**Cost.** None.

Reproducers: drain-drops-folders-under-missing-tmpdir
