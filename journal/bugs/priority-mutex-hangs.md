# A mutex that inherits priority hung after a rollback

**Showed** A thread waited for ever for a `PTHREAD_PRIO_INHERIT` mutex, and its owner could not unlock it.

**Found by.** The review of b32fbab.

**Cause** The mutex held its owner's old id, which the kernel looks up for this kind of futex.

**Fix** A restored process does those operations itself, on a plain futex (`snapshot/image/priority_futex.hpp`).

**Test** `Threads.AMutexThatInheritsPriorityStillPassesFromThreadToThread` and `Threads.AMutexThatInheritsPriorityTellsItsWaiterOfItsOwnersEnd`.

**Cost** After a rollback such a mutex lends no priority, contention for it stops for the tracer, and a timed wait may end 20 ms late.

**Left** A rank that is spawned after the rollback cannot share such a mutex with a restored one.

Reproducers: priority-mutex-hangs
