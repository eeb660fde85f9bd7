# A removed `O_TMPFILE` can be linked again

**Showed.** A rank linked an `O_TMPFILE` and removed the name. After a rollback a second `linkat` succeeded, where Linux refuses it.

**Found by.** [The generated file jobs](../generated-file-jobs.md#counts), with seed 28413.

**Cause.** The restore [makes the file anew](rollback-strips-attributes-of-nameless-file.md), and does not know that it has had a name.

**Fix.** The kernel does not show whether a file can be linked, and a try would use up the one link. So the tracer marks an `O_TMPFILE` when its `linkat` succeeds, as a restore marks a removed file. A removed file whose own name begins with `#` is no longer taken for an `O_TMPFILE` either.

**Test.** `test_a_tmpfile_that_has_had_a_name_gets_no_second_one` in `tests/jobs/protected_processes/test_protect_kernel_state.py`. The reproducer is `removed-tmpfile-can-be-linked-again`.

**Left.** A file that its owner may neither read nor write cannot be marked.
