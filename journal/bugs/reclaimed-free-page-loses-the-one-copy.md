# Reclaiming freed pages destroyed the only checkpoint

**Showed.** With one copy, the kernel reclaimed a page under `MADV_FREE` on three nodes while a checkpoint was sent. It was confirmed, and the next kill of a rank sent the job back to its start.

**Found by.** A model, testing as a user would.

**Cause.** The rank lent those pages to the store. They changed between the parity and the copy, when the old version was gone already.

**Fix.** Without swap, the rank has the kernel drop such pages before it lists its memory. It then writes to each page that is left in that mapping, which cancels the advice. If a lent image is lost in its copy all the same, nobody is told of that checkpoint, and the next is taken at once.

**Test.** `test_the_kernel_can_take_no_page_that_is_lent` and `test_a_version_that_is_lost_in_its_copy_is_taken_again_before_the_ranks_go_on` in `tests/jobs/protected_jobs/test_protect_room.py`.

**Cost.** One pass over each mapping that has such pages. With swap, or before Linux 5.4, a loan makes the freed pages the program's own again.

**Left.** smaps does not show the last few pages that a core has freed, until the kernel drains its batch. If those are a mapping's only ones, just the second defence covers them.
