# A SIGTERM that also ends the reader of the output may save nothing

**Showed.** `mpiexec --protect --checkpoint-dir saved ./model | tee log` got SIGTERM as a whole, as from `timeout`. It ended with 141 and took no checkpoint.
No confirmed checkpoint is lost, but the work since the last one has to be done again.

**Found by.** A tester of operations.

**Cause.** A line that is printed between the death of `tee` and the parking of the ranks cannot be delivered. A restored program does not print its earlier lines
again, so [no checkpoint is confirmed after lost output](full-disk-loses-output-silently.md).

**Tried.** The checkpoint was taken although the pipe had broken. The job was then saved in four runs of four, but in three the resumed job ended with 0 and
a log that lacked one or two of its 300 lines. That trades time for a wrong answer, so it was undone. A checkpoint would have to hold the undelivered lines.

**Fix.** If a SIGTERM comes within a second of the broken pipe, what is still in that pipe and all that follows go to a file in the checkpoint folder, which the next job prints first (`agent/output/unprinted_lines.hpp`).

**Test.** `test_a_sigterm_that_also_ends_the_reader_saves_the_job_with_all_its_lines` in `tests/jobs/protected_runs/test_protect_given_inputs.py`.

**Cost.** With `--checkpoint-dir`, `mpiexec ... | head` ends a second later.

**Left.** What the reader had taken and not yet written is lost with it.

Reproducers: sigterm-behind-tee-saves-nothing
