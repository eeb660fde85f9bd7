# A private mapping of a closed and removed file read as zeros

**Showed.** After a rollback, `MADV_DONTNEED` on such a mapping left zeros, and the job ended with 0. The reproducer is `view-of-closed-removed-file-reads-zeros`.

**Found by.** It was left by [an earlier fix](mapping-of-removed-input-reads-zeros.md).

**Cause.** The mapping came back as anonymous memory.

**Fix.** The image marks the pages that the process has not written. A restore puts those into a memfd, which relatives share, and maps that privately. Removed programs and libraries stay anonymous.

**Test.** `test_a_private_view_of_a_closed_and_removed_file_still_has_the_file_behind_it` in `tests/jobs/protected_processes/test_protect_kernel_state.py`.

**Cost.** A descriptor for each such file during a restore.

**Left.** Pages that were written before the checkpoint were [fixed later](written-page-of-closed-removed-file-reads-zeros.md).
