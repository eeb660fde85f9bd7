# A rank read a System V segment that was written after the checkpoint

**Showed.** Rank 0 published each epoch's table in a new segment of one key, and the ranks attached it for reading. After a rollback they read a later table,
and the job exited with 0.

**Found by.** A tester of [the fix for UCX](program-linked-with-ucx-is-refused.md).

**Cause.** A segment's maker could write to it, and anybody could read it.

**Fix.** Only a segment without a key may be written, and only its maker may attach that. One with a key may only be read.

**Test.** `test_shared_memory_cannot_pass_data_on_to_a_reader` in `tests/snapshot/files/test_watching.py`.

**Cost.** A protected job that makes a segment with a key ends when it attaches that.

Reproducers: own-sysv-segment-read-from-the-future
