# One bad block spoiled every later checkpoint

**Showed.** A block of a file went bad early in a run of one node. Checkpoint 6 was saved from sound memory long afterwards, and confirmed. The next job found it lost, and its fallback too.

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** A flush wrote only the changed blocks, and linked to an old file for the rest. It checked the size and time of that file, and never read it.

**Fix.** Every flush is [written whole](../delta-flushes.md#why-it-was-taken-out). The deltas that 0.3.0 stored are still read.

**Test.** `test_a_checkpoint_outlasts_a_power_cut_and_silent_damage_to_the_one_before` in `tests/jobs/protected_runs/test_protect_flushes.py`. `tests/jobs/checkpoints/test_flushing_again.py` restores a folder that 0.3.0 wrote.

**Cost.** The disk traffic of 0.2.0. If 3 MiB of 40 change, a flush writes 40 in place of 3.

Reproducers: bad-block-spoils-all-later-checkpoints
