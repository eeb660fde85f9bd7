# A restore just after a checkpoint gave an older version, or none

**Showed.** With no fault, `tocsin_checkpoint` and then `tocsin_restore` gave the version before, or `TOCSIN_NO_VERSION`.

**Found by.** The review of b32fbab.

**Cause.** A quick rank listed the store before a slow one had published its shard.

**Fix.** A restore begins with a request to the rank's own server, which answers in order, and an allreduce.

**Test.** `test_a_restore_right_after_a_checkpoint...` in `tests/jobs/checkpoints/test_checkpoint_usage.py`.

**Cost.** One more local request and one small allreduce in each restore.

Reproducers: restore-after-checkpoint-is-stale
