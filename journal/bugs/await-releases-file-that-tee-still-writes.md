# `tocsin await` released a log that `tee` still wrote

**Found by.** A model, testing as a user would.

**Showed.** The status was 0 when the log had two of its three lines.

**Cause.** Any file that had changed since the start, and that the job did not hold, counted as the job's.

**Fix.** [Each host notes the paths that its processes write to](../await.md#whose-word-counts), and only those are released.

**Cost.** 8 bytes in the journal for each path, and one append for each host at a checkpoint that has new paths. A file that only `tee` writes gives 1.

**Test.** `test_only_what_the_run_has_written_is_released` in `tests/jobs/protected_files/test_protect_await.py`.
