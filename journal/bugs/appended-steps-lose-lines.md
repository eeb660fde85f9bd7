# Skipped steps left lines out of a log that had been made anew

**Showed.** Four steps append `converged` to a log that their script first removes. After a second run the log had it twice.

**Found by.** An attack on 8ee22399 (model-run).

**Cause.** A step noted where it had begun in the file, and took the lines after that for its own. In the new file other messages had moved the earlier steps' lines there.

**Fix.** The note has a checksum of all that came before, and counts only if that is unchanged. If somebody edits the start of a log, a skipped step prints its lines once more.

**Test.** `test_so_they_are_in_a_new_log_where_their_lines_have_moved`.

## A step that is tried again within one redirection

`until mpiexec --step …; do :; done >table` had the first try's lines twice, since a file that is not appended to was taken to be empty. Every file now gets only the lines that it lacks.
A pipe cannot be read back, so such a loop into one pipe still repeats them. The test is `test_a_step_that_is_tried_again_within_one_redirection_prints_once`.
