# A rollback gave each worker of a pool its own copy of what it shared

**Showed.** A rank with a table of 100 MiB and six forked workers took 102 MiB before a rollback, and 705 MiB after it. Under a memory limit, no restore lasted. The reproducer is `rollback-multiplies-memory-of-a-pool`.

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** All members were forked before any memory was loaded. Pages that had only been read, and so were the kernel's one page of zeros, also came back as real ones (`rollback-fills-pages-that-were-only-read`).

**Fix.** A pool's parent loads its memory first, and then forks its workers. See [the design](../pool-memory.md). Shared pages of zeros are left out of an image.

**Test.** `test_a_pool_shares_again_what_it_shared_and_no_more` and `test_memory_that_was_only_read_takes_no_room_after_a_rollback` in `tests/jobs/protected_processes/test_protect_workers.py`.

**Cost.** The parent reads each worker's image once more, one after another.

**Left.** Each image still holds its own copy of the shared pages. Regions with under 64 KiB of data, and workers with under 1 MiB, are not shared again.
