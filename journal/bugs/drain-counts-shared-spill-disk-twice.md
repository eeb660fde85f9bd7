# A drain counts a shared spill disk twice

**Showed.** Five nodes of one machine had little `--checkpoint-memory`, and one small spill disk. A drain succeeded, and the next checkpoints ended the job for lack of room. Without `--checkpoint-dir` all its work was lost.

**Found by.** A tester of the operator's tools.

**Cause**, by reading. Only the heir's room is checked (`protocol/checkpoints/crowding.cpp`). The others need more too, for parity, and take it from the same disk. [Their trials](drain-onto-spill-quota-ends-job.md) show that only if they overlap.

**Open** ([test](../../tests/known_bugs/store/drain-counts-shared-spill-disk-twice)). No fix was tried. One would have to hold every node's trial until all have voted, and check the need of each.
