# A rank that moved before the first checkpoint read another host's file

**Showed.** Each host had a working folder of its own, with its own part in it. One was lost before the first checkpoint. Its rank read the new host's part, and the job ended with 0.

**Found by.** Reading (model-run).

**Cause.** The hosts shared no hidden folder, so the new host had no list of the lost one's disks, and took them for its own. Such hosts took no survey either.

**Fix.** An unknown disk is another disk. So that equal inputs still pass, each such host floods [a summary of its survey](../own-views.md#one-rule).

**Test.** `test_hosts_with_working_folders_of_their_own_compare_them_for_a_rollback_to_the_start`, in `tests/jobs/protected_runs/test_protect_moved_answers.py`.

**Cost.** Each node of such a job keeps a few KiB for each neighbor, and for each host that is lost.
