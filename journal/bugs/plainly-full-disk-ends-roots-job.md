# A full ext4 disk ended root's job of recovery.h

**Showed.** The job stopped with "filled a disk that had shown room for it", though `df` showed none.

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** For root the store counted `f_bfree`. On ext4 that has up to 4,096 blocks which not even root may use.

**Fix.** Only `f_bavail` counts as room that a disk has shown.

**Test.** `test_a_disk_that_shows_itself_full_fails_only_the_flush` in `tests/jobs/checkpoints/test_hidden_quotas.py`.

**Cost.** None.

Reproducers: plainly-full-disk-ends-roots-job
