# A renamed folder hid the loss of a host's own disk

**Showed.** A rank wrote into a folder on its host's own disk, and renamed the folder. The host was lost, and the job went on without the file, to
status 0.

**Found by.** The review of b32fbab.

**Cause.** The manifest names a file by the path that it was written under, and none of those was left.

**Fix.** The paths follow each rename. A restored host also takes over those of the checkpoint.

**Test.** `test_a_file_in_a_renamed_folder_on_a_lost_hosts_own_disk_is_named` in `tests/jobs/protected_runs/test_protect_resuming.py`.

**Cost.** None.

Reproducers: own-disk-loss-is-missed
