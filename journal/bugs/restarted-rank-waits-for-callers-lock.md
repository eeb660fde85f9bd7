# A restarted rank waited for its caller's lock

**Showed.** The caller of `mpiexec` had locked an inherited list, and the rank's script locked the same descriptor before it read. Without `--protect`, the job hung after a restart.

**Found by.** A tester of [an earlier fix](offset-moved-by-job-or-caller.md).

**Cause.** The restart gave the job a substitute with an offset of its own, and the supervisor kept the original and its lock. Two descriptions cannot hold one exclusive lock, and to hand it over would let an outsider in.

**Fix.** Such a substitute names the supervisor (`base/lock_keeper.hpp`). The preloaded library takes `flock`, and on a substitute lets it succeed while the supervisor still has the exclusive lock,
as it would have on the original (`preload/kept_locks.cpp`).

**Test.** `test_a_restarted_rank_may_lock_the_descriptor_that_its_caller_has_locked`, in tests/jobs/protected_files/test_protect_inherited_files.py.

**Cost.** One more system call for each `flock` that takes a lock.

**Left.** The rank cannot change the kept lock. Its unlocking has no effect, and a program that does not load the library still waits.
A descriptor with any other kind of lock [now gets no substitute](restart-set-back-callers-offset.md).

Reproducers: restarted-rank-waits-for-callers-lock
