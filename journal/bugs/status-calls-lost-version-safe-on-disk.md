# tocsin_get_status said that a lost version was safe on disk

**Showed.** After `tocsin_restore_older`, a new checkpoint and another recovery, `on_disk` named the lost version again.

**Found by.** A model, testing as a user would.

**Cause.** A rank remembered only what its last restore had gone back past.

**Fix.** The status asks the store's history, and all of the rank's own restores.

**Test.** `test_each_restore_after_it_gives_the_same_version` in `tests/jobs/checkpoints/test_going_back.py`.

**Cost.** None.
