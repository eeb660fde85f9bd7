# A callback ran under the library's lock, and deadlocked a program with threads

**Showed.** Two mpi4py threads hung within seconds. One waited for Python's lock in an attribute's delete callback. The other held that lock, and waited in `MPI_Comm_rank`.

**Found by** the outside check of 3982b716, on the MPI calls (model-run).

**Cause.** Only error handlers ran without the library's lock.

**Fix.** So do the callbacks of attributes and generalized requests, and user-defined operations. The lock cannot be released within a round of progress, so a collective that reaches such an operation there asks for a turn outside it.

**Left.** The conversions of `MPI_Register_datarep` keep the lock. They may run while a file lock is held, which no checkpoint may find.

**Test.** `tests/jobs/mpi/test_endless_waits.py`.

**Cost.** Under `MPI_THREAD_MULTIPLE`, an unlock and a lock for each callback.

Reproducers: `callback-under-library-lock-deadlocks-threads`, `python-thread-deadlocks-with-callback`.
