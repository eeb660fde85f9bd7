# A restored orphan was no longer in its session

**Showed.** A wrapper ran a sampler by `setsid`, which left a writer in the background. After a rollback, `kill -- -GROUP` missed
that writer, which went on appending to a result. The status was 0.

**Found by.** A tester who attacked [the fix](group-without-leader-is-lost.md) for groups.

**Cause.** Every orphan was forked from the rank's first process, and so could not join a group of another session. By reading, a
leader that had ended but was not yet reaped made no group either.

**Fix.** An orphan is forked from its session's leader, and a leader that has ended makes its group first.

**Test.** `test_an_orphan_comes_back_in_its_leaders_group` in `tests/jobs/protected_processes/test_protect_wrappers.py`, which fails on the old code.

**Cost.** None.

Reproducers: orphan-leaves-its-sessions-group
