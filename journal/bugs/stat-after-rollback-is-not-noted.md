# After a rollback, a `stat` was no longer noted

**Showed.** A job with `--checkpoint-dir` was rolled back once. It then made a result from a `stat`, the user removed that file, and a second rollback kept nothing.

**Found by.** `test_results_are_held_only_until_the_job_has_read_their_inputs_again`, in which the job seemed never to repeat a `stat`.

**Cause.** Once an undo has moved a ctime, the tracer edits the answer of each `stat`. That branch returned before the one that notes what the job has seen or missed.

**Fix.** It notes the look-up too.

**Test.** `test_a_stat_is_noted_after_a_rollback_too`.
