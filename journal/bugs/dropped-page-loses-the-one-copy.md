# Reclaiming droppable pages destroyed the only checkpoint

**Showed.** The same as [for freed pages](reclaimed-free-page-loses-the-one-copy.md), with `MAP_DROPPABLE`. From glibc 2.41 on, each caller of `getrandom` has such a page.

**Found by.** A model, testing as a user would.

**Cause.** smaps shows them only by the flag `dp`, which was not known, so they were lent.

**Fix.** No droppable page is saved, since the program must expect zeros there at any time. The mapping comes back droppable.

**Test.** `test_the_kernel_can_take_no_page_that_is_lent` in `tests/jobs/protected_jobs/test_protect_room.py`.

**Cost.** A cache in such memory is empty after a restore.
