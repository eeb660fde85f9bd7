# A failed try at a checkpoint hid a file on a lost host's own disk

**Showed.** At a checkpoint a rank had a file on its host's own disk, which it then used and removed. The next try was not confirmed, and the
host was killed. The job went back to the checkpoint without the file, and exited with 0 and an empty result.

**Found by.** A tester of the operator's tools.

**Cause.** Each cut announced its manifest, and a rollback went by the newest, confirmed or not.

**Fix.** The manifest is part of the checkpoint's roster, and is no longer announced. A host that takes over ranks passes their files on in its own manifests.

**Test.** `test_a_file_counts_as_the_checkpoint_has_it_and_not_as_a_later_try` in `tests/jobs/protected_runs/test_protect_own_disks.py`.

**Cost.** Each checkpoint's last agreement carries two paths for each host and file system. The roster's format and the protocol have changed.

**Left.** A rollback that brings back several removed files reminds the tracer only of the one that the manifest names.

Reproducers: failed-checkpoint-hides-local-file
