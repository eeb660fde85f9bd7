# Carried folders and links got the time of the move

**Showed.** After a drain, `ls -t` chose another folder as the newest.

**Found by.** The outside check of 3982b716, on hosts and their own disks (model-run).

**Cause.** Only regular files had a time in the checkpoint, and making them moved that of their folder.

**Fix.** Every entry has its time, and folders get theirs last.

**Test.** `test_entries_move_with_their_modes_and_times_and_the_folders_above`, in `tests/jobs/protected_runs/test_protect_returning_hosts.py`.

**Cost.** None.

Reproducers: carried-folders-lose-their-times
