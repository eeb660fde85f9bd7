# A drain tried a spill disk that had stalled, and lost the job

**Showed.** A job kept its checkpoints in memory, and would have done so after a drain onto its spare. The disk of its unused spill folder was frozen. The drain parked the job, the nodes that were to stay left at `--outage-timeout`, and the checkpoint was lost.

**Found by.** A tester of the operator's tools.

**Cause.** [The trial of that disk](drain-onto-spill-quota-ends-job.md) is for the worst case, and ran on the store's thread with no limit.

**Fix.** It has a thread of its own, and is given up once it has made no step for 3 s (`store/memory/buffer_pool.cpp`). The disk then counts as full, so the drain succeeds if memory will do, and is refused if not.

**Test.** `test_a_spill_disk_that_has_stalled_counts_as_full_for_a_drain`, in `tests/jobs/protected_jobs/test_protect_departures.py`.

**Cost.** A drain that needs the disk is refused if that takes over 3 s for a thirty-second of the room. The abandoned thread stays until the disk answers, and no other trial begins meanwhile.

Reproducers: drain-tries-stalled-spill-disk
