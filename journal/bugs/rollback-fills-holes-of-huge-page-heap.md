# A rollback filled the holes of a heap that may have huge pages

**Showed.** A rank of 81 MiB had 1,003 after a rollback. The generated test then showed the same for a rank with a worker, whose memory is loaded in another way.

**Found by.** A model, testing as a user would.

**Cause.** One saved page brought a whole huge page.

**Fix.** Where the saved pages do not cover an aligned 2 MiB, the restore first reads one of them with huge pages turned off.

**Test.** `test_each_try_gives_a_checkpoint_that_restores_the_same_memory` in `tests/jobs/protected_jobs/test_protect_generated_memory.py`.

**Cost.** Two system calls for each run of pages.
