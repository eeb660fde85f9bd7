# An idle spare deleted the user's new file at a rollback

**Showed.** The user had replaced a leftover of the job on a spare. A rollback deleted the new file, with status 0.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** Whatever was born after the tracer's start counted as the job's. And only the tracer's memory said that a node had given a name up.

**Fix.** An entry with an earlier tracer's note is judged by its times just before the undo. A note also has the version in which its node gave the name up.

**Test.** `test_a_spare_keeps_a_new_file_under_a_name_that_the_job_had_there` and `test_a_lost_node_has_no_claim_to_a_name_that_it_had_given_up`, in `tests/jobs/protected_runs/test_protect_others_entries.py`.

**Cost.** A cut rewrites the note of each entry that an earlier checkpoint had, and that has gone since.

Reproducers: spare-deletes-users-new-file-at-rollback
