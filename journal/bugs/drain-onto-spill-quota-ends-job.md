# A drain ended a job whose spill folder was at a quota

**Showed.** The other nodes needed their `--checkpoint-spill` folder to take over, and it was at a quota that `statvfs` does not show. The node left, and
the job ended at its next checkpoint. Without `--checkpoint-dir` all its work was lost.

**Found by.** An attack on [an earlier fix](drain-without-room-ends-job.md).

**Cause.** The room in that folder was taken from `statvfs`.

**Fix.** In the checkpoint before a departure, a node whose memory might not do allocates the rest on its disk, and frees it at once. If it gets less, it
reports that as its room. All ranks are parked and no parity is being made, so nothing of the job's meets the full disk. This also finds a folder that
cannot be written, or lacks `O_TMPFILE`.

**Test.** `test_a_drain_waits_for_a_quota_on_the_spill_folder_to_be_raised` in `tests/jobs/protected_jobs/test_protect_departures.py`, which fails on the old code.

**Cost.** A host's vote to begin a checkpoint has two fields more, and the wire version is raised. Other users of a nearly full spill disk may find it full
for that moment. Nodes that share one try at the same time, so a drain may be refused that would have fitted.

**Left.** No trial is made for a node without ranks, or for one that leaves without a new checkpoint. The last trial's result stands for those.

Reproducers: drain-onto-spill-quota-ends-job
