# A robust mutex did not tell of its restored owner's end

**Showed** A thread held a robust mutex through a rollback and then ended. The next to lock it waited for ever.

**Found by.** The review of b32fbab.

**Cause** The mutex held the thread's old id, so the kernel did not mark it.

**Fix** A restored process diverts a thread's exit, and puts the real id into the robust mutexes that the thread still holds.

**Test** `Threads.ARobustMutexTellsOfTheEndOfItsRestoredOwner`.

**Cost** After a rollback each thread's exit stops for the tracer once more.

The rest of the row: [mutexes that inherit priority](priority-mutex-hangs.md), and [other processes' ids](old-pid-names-another-process.md).

Reproducers: robust-mutex-hangs
