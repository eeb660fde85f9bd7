# A step that began again put the rollback's mark into its new output

**Showed.** A serial step with `>table` met the time limit. The next job emptied the file, which then began with `mpiexec: rollback to the start`. So did `x=$(…)`, and a pipe. The status was 0.

**Found by.** An attack on 8ee22399 (model-run).

**Cause.** The mark was printed whenever an earlier job had run, whether or not the stream had any of that job's output.

**Fix.** A step's standard output gets no such mark if it is a pipe, or a file that has nothing from the step. Its errors, and the copy in its folder, still do.
A pipe counts as new, as it does for a replay, so `| tee -a log` has the mark only with `2>&1`.

**Test.** `test_a_step_that_begins_again_marks_only_output_that_it_repeats`.
