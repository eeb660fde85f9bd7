# A drain counts a shared spill disk twice

**Showed.** Five nodes of one machine had little `--checkpoint-memory`, and one small spill disk. A drain succeeded, and the next checkpoints ended the job for lack of room. Without `--checkpoint-dir` all its work was lost.

**Found by.** A tester of the operator's tools.

**Cause**, by reading. Only the heir's room is checked (`protocol/checkpoints/crowding.cpp`). The others need more too, for parity, and take it from the same disk. [Their trials](drain-onto-spill-quota-ends-job.md) show that only if they overlap.

**Fix.** Each node works out its own need from where the ranks will go, takes the disk for it, and keeps that until all have voted. One that does not get it objects in its vote.
Nodes that share a machine also divide its spare memory among them.

**Test.** `test_nodes_that_share_a_spill_disk_do_not_all_count_on_it`.
