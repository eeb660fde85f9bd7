# A carried file was put into another user's folder

**Showed.** That user had made a folder of the same name on the spare, read the file, and replaced it.

**Found by.** The outside check of 3982b716, on security (model-run).

**Cause.** Any folder or pipe passed for the job's own.

**Fix.** The checkpoint has the owner of each entry and of each folder above. Only that owner, the user or root will do. Otherwise a drain is refused, and after a loss another host is tried.

**Test.** `test_a_restore_adopts_nothing_of_another_user`, in `tests/jobs/protected_runs/test_protect_returning_hosts.py`.

**Cost.** None.

Reproducers: carried-file-lands-in-other-users-folder
