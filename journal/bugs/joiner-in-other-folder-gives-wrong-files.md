# A host that joined from another working folder spoiled rollbacks

**Showed.** A counter in a shared file was too high with status 0, or the job ended with a false "somebody else has changed".

**Found by.** The outside check of 3982b716, on hosts and their own disks (model-run).

**Cause.** The newcomer had a home journal of its own, which the others, who shared theirs, knew nothing of.

**Fix.** The `Welcome` says whether the hosts share their home. A newcomer that is not in it leaves before it gets any ranks, and says where to join from.

**Test.** `test_a_host_that_joins_from_another_folder_is_sent_away`, in `tests/jobs/protected_runs/test_protect_returning_hosts.py`.

**Cost.** Such a try uses up a seat. A job that began on one host takes only newcomers that see its folder.

Reproducers: joiner-in-other-folder-gives-wrong-files
