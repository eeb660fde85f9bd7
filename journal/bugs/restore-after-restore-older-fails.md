# tocsin_restore refused the version that tocsin_restore_older had just given

**Showed.** It failed with `TOCSIN_ERR_LOST`, and advised removing the folder, which held that version whole.

**Found by.** A model, testing as a user would.

**Cause.** The watermarks went on naming the void version as committed, and neither search would take an older one.

**Fix.** Both searches ask the history. After a branch, the newest version is the one that it began from, or none.

**Test.** `test_each_restore_after_it_gives_the_same_version` in `tests/jobs/checkpoints/test_going_back.py`.

**Cost.** None.

**Left.** A job with no folder has no history, so it gets `TOCSIN_ERR_LOST` again until its next checkpoint.
