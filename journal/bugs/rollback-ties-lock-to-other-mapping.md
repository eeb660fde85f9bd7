# A rollback tied a lock to another mapping of its file

**Showed.** A process had mapped a file twice, once through a locked descriptor. After a rollback it unmapped that view, locked the file again, and waited for itself. The reproducer is `rollback-ties-lock-to-other-mapping`.

**Found by.** An attack on [the fix](rollback-forgets-lock-of-mapping.md) that had caused it (model-run).

**Cause.** All of a process's mappings of the file got the locked descriptor.

**Fix.** They get it only if they are one mapping, or the tracer has seen each made through that descriptor.

**Test.** `test_a_lock_does_not_pass_to_another_mapping_of_its_file` in `tests/jobs/protected_processes/test_protect_kernel_state.py`.

**Since.** Otherwise a rollback dropped the lock, until [the tracer followed each mapping's address](close-after-rollback-unlocks-mapped-file.md).
