# A run that had read a pipe could not go on with a file

**Showed.** It was begun over ssh with `<input`, and resumed on one machine with the same. The status was 127. The reproducer is `run-from-cluster-with-input-file-fails-on-one-machine`.

**Found by.** The outside check of 3982b716, on the operator's tools (model-run).

**Cause.** Only a stream could be taken to the place that rank 0 had reached.

**Fix.** A file is, by its offset.

**Test.** `test_a_run_that_read_a_pipe_goes_on_with_the_same_bytes_in_a_file` in `tests/jobs/protected_runs/test_protect_given_inputs.py`.

**Cost.** None.
