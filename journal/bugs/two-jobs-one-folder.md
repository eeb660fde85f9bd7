# Two jobs shared one folder

**Showed.** A second `recovery.h` job deleted the first one's checkpoints, and the first then restored the second's state. A second protected job got in once host 0 was lost.

**Cause.** `recovery.h` took no lock. `--protect` tried only the lock of its own first node, and none where `flock` is missing.

**Fix.** Every node's store holds a lease in the folder, and a new job looks at all of them: see [folder-locks.md](../folder-locks.md). A node without its lease removes nothing.

**Test.** In `tests/jobs/test_checkpoint_folder.py`: `test_a_second_program_that_names_the_folder_is_refused`, `test_the_folder_stays_held_when_the_first_host_is_lost`,
`test_a_lease_holds_the_folder_where_flock_does_not_reach` and `test_a_node_whose_lock_was_taken_touches_no_checkpoint`.

**Cost.** Each node touches one file every 2 s. After a crash, a job on other machines waits 8 s. Under `recovery.h` the folder is made at the start, not at the first flush.

**Left.** With a disk in each machine, a suspended job cannot be told from one frozen node, and loses its folders to a second job after 8 s.

Reproducers: two-jobs-one-folder, second-job-enters-held-folder
