# A confirmed checkpoint could not be restored

**Showed** Every checkpoint was confirmed, but the job ended at its first fault if a rank ran near `ulimit -v`, had reserved more than the
host's memory, used over half of `ulimit -n`, or wrote to a file of mode 444. A host was refused if its copy of a mapped file over 1 MiB had
another time.

**Found by.** The review of b32fbab.

**Cause** The restore asked for more than the saved process ever had: a mapping of the whole image, one request for what the kernel had
merged, a second set of descriptors, and a permission that the first `open` had not needed.

**Fix** The image is checked in pieces, and soft limits are raised until the process sets its own. Private memory is requested 256 MiB at a
time. A file gets its own number at once, and when numbers are short a mapped file is opened only while it is being mapped. The owner's
permission is lent for an `open` (`snapshot/image/open_again.hpp`). A mapped file of up to 1 GiB is known by its contents.

**Test** `tests/jobs/protected_processes/test_protect_limits.py`, and `Memory.ALargeMappedFileIsKnownByItsContents`.

**Cost** A rank reads each large file that it has mapped, but not for writing, once at its first checkpoint, and again after each
rollback. Checking an image copies it.

The [last few descriptors](restore-needs-spare-descriptors.md) and [files over 1 GiB](huge-mapped-file-is-known-by-its-time.md) have pages of their own.

Reproducers: restore-exceeds-address-space-limit, large-allocations-cannot-be-restored, restore-needs-twice-the-descriptors, read-only-output-cannot-be-reopened, equal-mapped-file-is-taken-for-another
