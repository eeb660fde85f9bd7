# A brief fault of a shared spill folder killed every rank

**Showed.** A spill folder that all nodes shared failed its writes for half a second. Every rank exited, and the job ended with 1.

**Found by.** An attack on [the fix for a shard that cannot be written](failed-shard-write-hangs.md), which had caused it.

**Cause.** A rank exited at its first failed write, however many others had the same fault.

**Fix.** If any rank's shard is on disk, the ranks count the failures. If more than half have failed, all get `TOCSIN_ERR_SYSTEM`, as for a lack of room, and
the last good version stays. Otherwise those that have failed are replaced, as before.

**Test.** `test_a_spill_folder_that_fails_all_ranks_costs_only_that_checkpoint`, in `tests/jobs/checkpoints/test_checkpoint_usage.py`.

**Cost.** While shards spill, `tocsin_checkpoint` has one more reduction, and so waits for the slowest rank's copy. Checkpoints in memory do not.

**Then.** An attack on this fix showed that one node with most of the ranks, and a bad disk of its own, ended the job. The failures must now be on most nodes too
(`test_so_are_most_ranks_if_they_are_all_on_one_node`).

Reproducers: brief-spill-fault-kills-all-ranks, bad-spill-disk-under-most-ranks-ends-job
