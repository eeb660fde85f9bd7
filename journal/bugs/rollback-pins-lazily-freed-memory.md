# A rollback turned freed memory into memory that the kernel could not take

**Showed.** A rank had freed 400 MiB by `MADV_FREE`. After a rollback it kept 404 MiB under pressure, in place of 6.

**Found by.** A model, testing as a user would.

**Cause.** Those pages were saved like any other, and the restore wrote them.

**Fix.** Without swap, `MADV_PAGEOUT` drops them [before the memory is listed](reclaimed-free-page-loses-the-one-copy.md). With swap, the restored pages can go there.

**Test.** `test_each_try_gives_a_checkpoint_that_restores_the_same_memory` in `tests/jobs/protected_jobs/test_protect_generated_memory.py`.

**Cost.** The program faults such a page in again when it next uses it.

**Left.** Linux has no `MADV_PAGEOUT` before 5.4.
