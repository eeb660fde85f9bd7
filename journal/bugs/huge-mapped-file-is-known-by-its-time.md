# A huge mapped file was known only by its time

**Showed** A host was refused if its copy of a mapped file over 1 GiB had the same bytes but another time.

**Found by.** An attack on an earlier fix, or a check of the promises.

**Cause** Such a file was not read, since the whole job is paused meanwhile.

**Fix** Every mapped file is read. The first checkpoint reads up to 8 GiB of it, and each later one 256 MiB more. What has been read is kept through a
rollback. A sample would be quicker, but could take a changed file for the old one.

**Test** `Memory.AHugeMappedFileIsKnownByItsContents`.

**Cost** That reading, in each rank's pause, at about 2 GB/s from the page cache. A restore reads the whole file if its time differs. The fingerprint and so the
image's format have changed.

**Left** A file over 8 GiB is known by its size and time until all of it has been read.

Reproducers: huge-mapped-file-is-known-by-its-time

**Since fixed.** [One rule](../same-files.md) has replaced the code that this page describes, and closes the case that was left. Tests: `test_protect_same_inputs.py`, `test_protect_local_inputs.py` and `test_protect_own_disks.py`.
