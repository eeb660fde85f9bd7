# One missing empty file made a job begin afresh, and delete a confirmed checkpoint

**Showed.** After `version-3.*/committed` had gone, as by `find -empty -delete`, the next job began afresh in silence, with status 0, and removed all five parts.

**Found by.** A model, testing as a user would.

**Cause.** A flush without that file was taken to be unfinished.

**Fix.** Its record `written-N` is made at the same point of the protocol, so beside a part that counts too. If both have gone, and there is neither a committed flush nor the record of a run's start, the job refuses, and names both cures.

**Test.** `test_a_version_outlives_the_loss_of_its_commit_record`, and the next, in `tests/jobs/checkpoints/test_checkpoints_on_disk.py`.

**Cost.** A folder with only an unfinished first flush, by a release that recorded no start, is refused until it is removed.

**Left.** If the newest flush loses both records and an older one keeps its own, the older is restored.
