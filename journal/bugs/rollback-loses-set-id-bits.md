# A rollback did not bring back the set-id bits that a write had cleared

**Showed.** An ordinary user's file had mode 6755 at the checkpoint, and 755 after the rollback.

**Found by.** A second outside check of 3982b716 (model-run).

**Cause.** The kernel clears those bits at a write, with no call of its own to record.

**Fix.** The undo of a burst sets them again, from the mode that the burst had found.

**Test.** `test_the_set_id_bits_that_a_write_has_cleared_come_back`.

**Cost.** None.

**Left.** They stay cleared on a file that other users can write, since it may hold their bytes.

Reproducers: rollback-loses-set-id-bits
