# Two jobs shared one folder

**Showed.** A second `recovery.h` job deleted the first one's checkpoints, and the first then restored the second's state. A second protected job got in once host 0 was lost.

**Found by.** The review of b32fbab.

**Cause.** `recovery.h` took no lock. `--protect` tried only the lock of its own first node, and none where `flock` is missing.

**Fix.** Every node's store holds a lease in the folder, and a new job looks at all of them: see [folder-locks.md](../folder-locks.md). A node without its lease removes nothing.

**Test.** In `tests/jobs/protected_runs/test_checkpoint_folder.py`: `test_a_second_program_that_names_the_folder_is_refused`, `test_the_folder_stays_held_when_the_first_host_is_lost`,
`test_a_lease_holds_the_folder_where_flock_does_not_reach` and `test_a_node_whose_lock_was_taken_touches_no_checkpoint`.

**Cost.** Each node touches one file every 2 s. After a crash, a job on other machines waits 8 s. Under `recovery.h` the folder is made at the start, not at the first flush.

**Then.** With a disk in each machine, a suspended job looked like one frozen node in each folder, and lost them all. The new job's nodes now announce the
locks that they find held, and count those of all folders. Test: `test_only_a_suspended_job_keeps_the_folders_on_its_own_disks`. It costs a topic of
announcements, and a protected job waits 16 s for the lock of a frozen node, where it waited 8.

Reproducers: two-jobs-one-folder, second-job-enters-held-folder, suspended-job-loses-its-own-disks
