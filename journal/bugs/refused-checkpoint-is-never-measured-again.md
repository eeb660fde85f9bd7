# A checkpoint that had been refused was refused for good

**Showed.** Ranks filled their arrays with noise, and a checkpoint was refused for lack of room. They cleared the arrays again, and it was still refused.

**Found by.** A model that read the code.

**Cause.** Each try was planned by the last images, before the ranks were parked, and corrected only by their resident size.

**Fix.** A refusal lets the round go on to park the ranks and measure them: at once, and then every 30 s or 20 such pauses, whichever is longer.

**Test.** `test_a_checkpoint_that_was_refused_is_taken_once_the_same_memory_packs_better` in `tests/jobs/protected_jobs/test_protect_room.py`.

**Cost.** Up to 5% of the time while room is lacking.
