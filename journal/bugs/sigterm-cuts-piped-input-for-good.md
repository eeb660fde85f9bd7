# After `scancel`, a run that read a pipe could never be resumed

**Showed.** The job exited with 85, and the same command was refused for good: "had another standard input". Ctrl-C did the same to an earlier checkpoint.

**Found by.** The outside check of 3982b716, on the operator's tools (model-run). Its reproducer is `sigterm-cuts-piped-input-for-good`.

**Cause.** The signal also killed the command that wrote the pipe. That looked like the end of the input, which was passed on and recorded at once.

**Fix.** With `--checkpoint-dir`, the end of a stream counts only if the job has had no signal a second later (`InputEnd`). It is recorded only by a checkpoint that holds it, or by a run that has finished. A writer that dies while the job is not signalled still looks like an end, as in any pipeline.

**Test.** `test_a_pipe_whose_writer_is_signalled_with_the_job_has_not_ended`.

**Cost.** With `--checkpoint-dir`, rank 0 sees the end of a pipe 1 s later, unless it was closed before the job began.
