# A rollback made a read-only part of an MPI window writable

**Showed.** A program that finds its dirty pages by `mprotect` missed its writes after a rollback. Its sum was 0 in place of 64, with status 0.

**Found by.** A model, testing as a user would.

**Cause.** The library mapped each window again as one writable piece, and no image had its attributes.

**Fix.** Each rank's image has [its own mappings of the window](../windows-in-images.md), with their protection, advice, locks, keys and NUMA policy.

**Test.** `test_each_try_gives_a_checkpoint_that_restores_the_same_memory` in `tests/jobs/protected_jobs/test_protect_generated_memory.py`.

**Cost.** None.

**Left.** A forked worker's view of a window keeps only its protection.
