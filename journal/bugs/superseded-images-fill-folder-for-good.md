# After a few failed flushes, old images filled the folder for good

**Showed.** Images went straight to a folder that refused flushes for 4 s. Once it was mended it was full, no flush could succeed, and the job ended.

**Found by.** The outside check of bc7f3ddb, on the store (model-run).

**Cause.** Images were removed only below the newest flush on disk. So those of versions that were never flushed stayed, and only a flush could have freed them.

**Fix.** When a flush fails for lack of room, the images of older versions that were never written go, unless one is the newest in memory. While there is room they stay, since nodes that were cut off may [salvage](../salvage.md) one.

**Test.** `test_images_that_were_never_flushed_make_room_for_a_newer_flush` in `tests/jobs/protected_jobs/test_protect_folder_tier.py`.

Reproducers: superseded-images-fill-folder-for-good
