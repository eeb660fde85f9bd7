# Two restores in a row gave two versions

**Showed.** A program restored in two steps, as the documents advise for blocks whose size changes. The first gave version 7, which was whole but not confirmed. A node
without ranks was then lost with a shard of it, which revokes nothing, and the second succeeded with an older one.

**Found by.** A review, which suspected it but had no reproducer.

**Cause.** Each restore took the newest whole version, and that can change with no death in the communicator: a shard is lost, or a dead rank's last one arrives late.

**Fix.** If all ranks repeat a restore on one communicator with no checkpoint in between, and the version is another, the call touches nothing and revokes the communicator.
The program recovers, and begins with its first step.

**Test.** `test_two_restores_in_a_row_give_one_version_or_the_job_recovers`, in `tests/jobs/checkpoints/test_checkpoint_usage.py`.

**Cost.** One more word in a reduction, and one more recovery in that case.

Reproducers: none
