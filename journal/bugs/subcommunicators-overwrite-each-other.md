# Two communicators, or two folders, shared one series of versions

**Showed.** Two halves of a job each saved on their own communicator, and both got the later one's state. Ranks in their own directories,
with a relative folder, started afresh at random.

**Found by.** The review of b32fbab.

**Cause.** The store has one series of versions and one folder on each node, and took whatever it heard last.

**Fix.** Both are refused at the first restore, with `TOCSIN_ERR_USAGE`, before anything is saved over. A communicator that is smaller than
the job's asks the store's root for a claim; a later one must include the member that got it. A node keeps its first folder, and its ranks
compare theirs with it.

**Test.** `test_one_part_of_the_job_may_save...` and `test_the_ranks_of_a_node_must_name_one_folder` in
`tests/jobs/checkpoints/test_checkpoint_usage.py`.

**Cost.** A restore on part of the job takes one more round trip to the root. The servers' messages change.

Reproducers: subcommunicators-overwrite-each-other, folder-follows-last-rank
