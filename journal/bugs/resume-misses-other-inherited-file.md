# A resume ignored another inherited file

**Showed.** With `3<>other` in place of `3<>case`, the old case finished with status 0. The reproducer is `resume-misses-other-inherited-file`.

**Found by.** A second outside check of 3982b716, on the operator's tools (model-run).

**Cause.** Only files that were open for reading alone were marked.

**Fix.** Any file that can be read is. An input that only the resume has, and another output such as `3>>b`, still pass: to refuse those without refusing `flock` or `exec 3>&1`, the checkpoint has to say which descriptors the job has used.

**Test.** `test_a_named_run_is_still_held_to_what_it_asks_for` in `tests/jobs/protected_runs/test_protect_given_inputs.py`.

**Cost.** None.
