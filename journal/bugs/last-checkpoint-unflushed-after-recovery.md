# After a recovery with no restore, a failed last flush went unreported

**Showed.** A rank died after the last checkpoint, and the others finished without restoring. That checkpoint had not reached the
disk, yet `tocsin_recover` gave success and no warning.

**Found by.** A tester of the fix for [last-checkpoint-on-derived-comm](last-checkpoint-on-derived-comm.md).

**Cause.** That path waited for the newest committed version, and dropped the outcome.

**Fix.** The first of the surviving ranks that saved warns, as in any other case.

**Test.** `test_it_is_reported_after_a_recovery_with_no_restore_too` in `tests/jobs/checkpoints/test_checkpoint_usage.py`.

**Cost.** None.

Reproducers: last-checkpoint-unflushed-after-recovery
