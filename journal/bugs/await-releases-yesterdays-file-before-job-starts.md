# `tocsin await` released yesterday's file while today's script prepared

**Found by.** A model, testing as a user would.

**Showed.** The script spent 3 s before its `mpiexec`, and the command returned 0 at once.

**Cause.** The last run's success counted unless a launcher was seen.

**Fix.** A run that had ended before the command began [counts only with `--job` or `--finished`](../await.md#whose-word-counts).

**Cost.** A script that awaits files after the job's end needs one of those flags.

**Test.** `test_a_run_that_ended_before_the_command_counts_only_if_the_user_says_so` in `tests/jobs/protected_files/test_protect_await.py`.
