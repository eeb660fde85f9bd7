# Queues at unrelated locks blocked checkpoints

**Showed.** With 45 waiters at each of four locks on the host, a rank that mapped a locked file got no checkpoint. The reproducer is `lock-queues-block-checkpoints`.

**Found by.** An attack on [the fix](rollback-forgets-lock-of-mapping.md) that had caused it (model-run).

**Cause.** Reads of `/proc/locks` overlap, but waiters' lines did not count. An overlap that had only those never passed.

**Fix.** They count.

**Test.** `test_long_queues_at_other_locks_hold_no_checkpoint_up` in `tests/jobs/protected_processes/test_protect_kernel_state.py`.
