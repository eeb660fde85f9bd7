# A folder or a link that somebody had removed came back

**Showed.** A rank had made only a folder and a link on a shared disk, as marks for another program, which then removed them. After the loss of that rank's host, or a resume, both were there again.

**Found by.** A tester of [the fix that caused it](drain-loses-local-scratch-folder.md).

**Cause.** Such entries were made again on any disk, since [a fence could pass for a signature](fence-passes-for-a-shared-disk.md).

**Fix.** They are made only on a disk whose journal their maker has not signed.

**Test.** `test_what_somebody_has_removed_from_a_shared_disk_is_not_made_again` in `tests/jobs/protected_runs/test_protect_own_disks.py`.

**Cost.** None.

Reproducers: the test.
