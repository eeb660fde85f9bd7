# A kept copy was run though others could write its library

**Showed.** The run went on under that copy. The reproducer is `kept-copy-runs-though-others-can-write-its-library`.

**Found by.** The outside check of 3982b716, on security (model-run).

**Cause.** Only its folders and its program were looked at.

**Fix.** Every entry of the copy is.

**Test.** `test_a_copy_that_others_can_write_is_not_run` in `tests/jobs/protected_runs/test_protect_upgrades.py`.

**Cost.** None.
