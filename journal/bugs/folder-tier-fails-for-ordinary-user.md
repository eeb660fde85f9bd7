# Only root could write images straight to the folder

**Showed.** For any other user, the first such checkpoint ended the job with "cannot open DIR/.tocsin-images/drafts…: Permission denied".

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** The tracer makes a shard writable while a rank's relatives save into it, and then set mode 400, as a buffer in memory has. A draft in the folder is opened for writing once more, to seal it. The tests ran as root, whom modes do not bind.

**Fix.** The tracer puts back the mode that it found.

**Test.** `test_an_ordinary_users_ranks_write_their_own_images_and_are_restored_and_resumed` in `tests/jobs/protected_jobs/test_protect_folder_tier.py`.

**Cost.** One `stat` for each rank and checkpoint.

Reproducers: folder-tier-fails-for-ordinary-user
