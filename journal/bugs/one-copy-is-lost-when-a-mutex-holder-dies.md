# The death of a mutex's holder changed the only copy

**Showed.** A job kept one copy. Each rank shared memory with a worker, which held a robust mutex in it. Kills late in a checkpoint ended the job with "checkpoint 5 is lost".

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** When a thread dies, the kernel marks each robust mutex that it holds. A rank kept the pages of its own threads' mutexes out of the loan, but not those of other processes.

**Fix.** A rank searches the shared memory that it lends, MPI windows included, for the bytes of a held robust mutex, and copies those pages.

| Rejected | Because |
|---|---|
| Copy all shared memory | A program whose state is one window or `multiprocessing.Array` would need the second copy that its node has no room for |
| Have each process unregister its robust list while it is parked | The agent learns of a rank's death by such a mutex, and so may a process outside the job |
| Pass each process's list to the lender | A window is lent by one rank, and may be locked by any rank of the node, or by any of their workers |

**Test.** `test_no_worker_changes_a_version_that_is_only_in_its_dead_rank` in `tests/jobs/protected_jobs/test_protect_one_copy.py`.

The reproducer never touches its shared table, and a checkpoint now skips such pages. So its job no longer needs one copy, and it cannot set up. With the table filled it loses the checkpoint in the first job on 0.3.0, and held for 7 jobs of 7 after the fix.

**Cost.** With one copy, a rank reads the shared memory that it lends once more at each checkpoint. The search knows only glibc's mutexes.

The reproducer no longer sets up. Its table is untouched, so it [is not saved](checkpoint-fills-unused-shared-memory.md), and the job has room for two copies. With the table written first, seven jobs of seven held at 93c85904.

Reproducers: one-copy-is-lost-when-a-mutex-holder-dies
