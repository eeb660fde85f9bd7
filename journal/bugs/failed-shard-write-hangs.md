# A shard that one rank could not write failed the checkpoint for that rank alone

**Showed.** With buffers in a spill folder that failed a write, `tocsin_checkpoint` gave one rank an error and the others success. If the program went on,
they waited for ever for that version.

**Found by.** The review of b32fbab, which suspected it but had no reproducer.

**Cause.** The ranks wrote their shards after they had compared notes.

**Fix.** They write first, and a failure is told to all, as a lack of room is.

**Test.** `test_a_shard_that_one_rank_cannot_write_fails_the_checkpoint_at_all`, in `tests/jobs/test_checkpoint_usage.py`.

**Cost.** Each rank now waits in `tocsin_checkpoint` for the slowest one's copy.

Reproducers: none
