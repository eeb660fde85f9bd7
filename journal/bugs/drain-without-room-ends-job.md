# A drain ended a job whose other nodes had no room

**Showed.** With little `--checkpoint-memory` and no spill folder, `tocsin drain` succeeded, and the job ended at its next
checkpoint. Without `--checkpoint-dir` all its work was lost.

**Found by.** An attack on an earlier fix, or a check of the promises.

**Cause.** Nobody asked whether the nodes that remained could hold the checkpoints.

**Fix.** A node that has little to spare reports its limit along with its parity. At each commit the root
works out which nodes' heirs could not hold two versions (`protocol/checkpoints/crowding.cpp`). Such a node refuses to leave, and
the job runs on.

A tester of that fix found a band of limits in which the job still ended. The estimate now also counts the slack of the buffers, and the
parity that the restored version had before the drain. Another found that a spill folder was taken to have room. Its free space now counts.

**Test.** `test_a_node_leaves_only_if_the_others_have_room_for_its_checkpoints`, `test_a_spill_folder_counts_for_the_room_that_it_has` and
`test_a_drain_that_would_only_just_fit_leaves_a_job_that_goes_on` in `tests/jobs/protected_jobs/test_protect_departures.py`.

**Cost.** Reports and watermarks have a field more. The estimate counts the heir's share of parity, so it may refuse a drain that
would just have fitted. A node whose checkpoints take more than 1/32 of the memory that they may have calls `statvfs` once for each.

**Left.** The memory of the ranks that move is not counted. A quota on the spill folder was [mended later](drain-onto-spill-quota-ends-job.md).

Reproducers: drain-without-room-ends-job, drain-underestimates-room, drain-onto-full-spill-ends-job
