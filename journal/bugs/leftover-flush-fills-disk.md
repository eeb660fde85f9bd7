# The remains of a flush filled the disk, and a last checkpoint was dropped in silence

**Showed.** After one kill during a flush, every later one failed for lack of room. A last checkpoint with no room for its copies never
reached the disk, and nothing said so.

**Found by.** The review of b32fbab.

**Cause.** Unfinished flushes were removed only after a later one had succeeded. `tocsin_recover` warned only of flushes that had begun.

**Fix.** Each node removes what no search would take before it writes. `tocsin_recover` warns of a last version that was never committed,
and has the one before it flushed.

**Test.** `AFlushWithoutItsRecord...` in `tests/store/server_test.cpp`, and `test_a_last_checkpoint_that_has_no_room...` in
`tests/jobs/checkpoints/test_checkpoint_usage.py`.

**Cost.** One more listing of the folder, and one more round over the servers' tree, in each flush.

Reproducers: leftover-flush-fills-disk, last-checkpoint-dropped-silently
