# Guard pages failed every checkpoint

**Showed** A rank with pages under `MADV_GUARD_INSTALL`, which newer C libraries put on every thread's stack, ended the job with "cannot
write its image".

**Found by.** The review of b32fbab.

**Cause** `/proc/self/pagemap` shows a guard page as swapped, so the image tried to copy it.

**Fix** Guard pages are regions of their own in the image, and come back as guards, or with no access under a kernel that has none.

**Test** `Memory.GuardPagesComeBack`, on Linux 6.13 or later.

**Cost** The image's format has a new flag. Saving makes one more system call for each page that is swapped out.

Reproducers: guard-pages-cannot-be-saved
