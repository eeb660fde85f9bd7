# A rollback made folders through another user's link

**Showed.** They appeared in a private folder of the job's owner, which that user had chosen.

**Found by.** The outside check of 3982b716, on security (model-run).

**Cause.** Folders, links and pipes were made by their plain paths.

**Fix.** Every entry is made through `Place`, and gets its mode through a descriptor.

**Test.** `test_a_restore_adopts_nothing_of_another_user`, in `tests/jobs/protected_runs/test_protect_returning_hosts.py`.

**Cost.** None.

Reproducers: rollback-makes-folders-through-other-users-link
