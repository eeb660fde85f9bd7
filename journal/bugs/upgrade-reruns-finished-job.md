# After an upgrade, a finished job ran again over its results

**Showed.** A job had finished under b32fbab. The same command then ran it again, with status 0 and no message. An unfinished one
was told to name another folder, which starts afresh over its outputs.

**Found by.** A tester of the operator's tools.

**Cause.** The folder's marks had been renamed, and an old folder was known only by its checkpoints, which a finished job has
removed. Both releases also called themselves 0.1.0, so a mix of them passed the check at start-up.

**Fix.** The old record is known by its name and first words, and the job is refused with advice that fits. The version is 0.2.0.

**Test.** `test_the_folder_of_an_older_release_is_named_and_left_alone` in `tests/jobs/protected_runs/test_checkpoint_folder.py`.

**Cost.** None.

Reproducers: upgrade-reruns-finished-job
