# A suspended job that had lost nodes lost its folder too

**Showed.** A job of two nodes drained one, and was suspended. A second start of the command took its `--checkpoint-dir`. Once the
first was continued, both wrote one mapped file, and the second exited with 0 and a wrong sum.

**Found by.** A tester of the operator's tools.

**Cause.** A lock file held the job's first count of nodes, so the one that was left looked like a frozen minority.

**Fix.** Each node rewrites the count after an eviction. That the first job could still write is [another
bug](frozen-node-of-last-job-writes-on.md).

**Test.** `test_a_suspended_job_keeps_its_folder_after_half_of_its_nodes_have_left` in `tests/jobs/protected_runs/test_checkpoint_folder.py`.

**Cost.** None.

Reproducers: suspended-drained-job-loses-its-folder
