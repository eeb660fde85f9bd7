# Notice to three hosts lost the checkpoint of a `recovery.h` job

**Showed.** The hosts left within 0.2 s, and `tocsin_restore` said that the checkpoint was lost.

**Found by.** A model, testing as a user would.

**Cause.** Only a protected job asked the store for a hand-over.

**Fix.** `agent/job/hand_over.hpp` asks for it in every other job that has a checkpoint.

**Cost.** SIGTERM takes 0.2 s and the time to copy the host's shards. No newer version is confirmed meanwhile. If the others have no room and could not rebuild the checkpoint, the host stays until `--outage-timeout`.

**Test.** `tests/jobs/checkpoints/test_notice.py`.
