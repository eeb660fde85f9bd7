# A write by a second name in an ignored folder was not undone

**Showed.** The job linked its result into ignored scratch, and appended by that name. After a kill the result had a line twice, with status 0.

**Found by.** The outside check of 3982b716, on protected files (model-run).

**Cause.** `find_target` decided by the name that the descriptor showed.

**Fix.** If an ignored file has other links, the tracer looks for a watched name, and records the change under that.

**Test.** `test_a_result_goes_back_though_it_is_written_by_an_ignored_name`.

**Cost.** One search for each such file that the job changes.

**Left.** A name that this node has not linked is found only among the first 16,384 entries in the working folder, or beside the ignored one.

Reproducers: write-by-ignored-hard-link-is-not-undone
