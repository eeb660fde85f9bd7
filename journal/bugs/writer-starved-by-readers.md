# Ranks that kept locking a window starved another

**Showed.** While some ranks polled a flag under shared locks, the rank that would set it never got its exclusive one. While they polled
under exclusive locks, the window's owner never got its own.

**Found by.** The review of b32fbab.

**Cause.** A lock went to whoever could have it at that moment. New readers overtook a writer, and an unlock was followed at once by the
next remote request, before the owner looked.

**Fix.** A request that has waited a millisecond claims the lock, and no younger one gets it first
(`messaging/one_sided/reader_writer_lock.hpp`). That holds for both kinds of window, for the owner and for `MPI_Win_lock_all`.

A plain queue would have deadlocked programs that run today: a reader may keep its lock until a second reader has had one, and a writer
may come between them. The lazy locks of `MPI_Win_lock_all` make that likely. So a claim is dropped and made again for spans that double.

**Test.** `test_ranks_that_keep_locking_starve_no_other` in tests/jobs/mpi/test_one_sided.py. The one after it guards against that deadlock.

**Cost.** One more load when a lock is taken. Behind a writer that must wait long, a reader may wait as long again as the writer has,
and up to a second more if the target is asleep in MPI.

Reproducers: writer-starved-by-readers, window-owner-starved
