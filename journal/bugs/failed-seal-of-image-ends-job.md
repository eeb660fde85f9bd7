# One error in syncing or renaming an image ended the job

**Showed.** Ranks wrote their images straight to the folder. It refused to take them for a moment, and the job ended with status 1.

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** Only a staged image's failure gave the version up. For any other it counted as a lasting obstacle.

**Fix.** Both give the version up, and the checkpoint is tried again. The wait is named, and the job ends if no checkpoint could be kept for `--outage-timeout`.

**Test.** `test_a_folder_that_fails_an_image_once_it_is_written_is_tried_again` in `tests/jobs/protected_jobs/test_protect_folder_tier.py`.

**Cost.** A folder that fails for good ends the job later.
