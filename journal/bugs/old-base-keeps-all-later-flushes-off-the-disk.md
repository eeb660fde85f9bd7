# An old base left no room for the next flush

**Showed.** On a disk with room for 2.3 versions, one checkpoint changed 45% of the state. Every later flush failed for lack of room.

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** A flush of changes kept a base of which almost half was dead, so one version took the room of 1.5.

**Fix.** Every flush is [written whole](../delta-flushes.md#why-it-was-taken-out). The deltas that 0.3.0 stored are still read.

**Test.** `test_no_later_version_depends_on_a_file_of_an_older_one` in `tests/jobs/checkpoints/test_flushing_again.py`.

**Cost.** The disk traffic of 0.2.0. If 3 MiB of 40 change, a flush writes 40 in place of 3.

Reproducers: old-base-keeps-all-later-flushes-off-the-disk
