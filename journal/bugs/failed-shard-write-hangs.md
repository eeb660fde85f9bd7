# A shard that one rank could not write failed the checkpoint for that rank alone

**Showed.** With buffers in a spill folder that failed a write, `tocsin_checkpoint` gave one rank an error and the others success. If the program went on,
they waited for ever for that version.

**Found by.** The review of b32fbab, which suspected it but had no reproducer.

**Cause.** The ranks write their shards after they have compared notes, so that none waits for the slowest.

**Fix.** That rank exits, as for any other failure of its own, and the others recover. A node on which that keeps happening is excluded.

**Test.** `test_a_rank_that_cannot_write_its_shard_is_replaced`, in `tests/jobs/checkpoints/test_checkpoint_usage.py`.

**Cost.** That rank's work since the last checkpoint. A fault that all ranks had [ended the job](brief-spill-fault-kills-all-ranks.md).

Reproducers: none
