# A `link` of a missing file gave the error of its new name

**Showed.** Under `--protect`, `link` gave `ENOTDIR` where the kernel gives `ENOENT`. No release did that.

**Found by.** `test_watching_changes_no_result`, in `tests/snapshot/files/test_random_operations.py`, which is also its test.

**Cause.** 70199528 moved the check of the source behind the look-up of the new name.

**Fix.** A failure of that look-up checks the source first.
