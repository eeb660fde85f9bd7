# Skipped steps left lines out of a log that had been made anew

**Showed.** Four steps append `converged` to a log that their script first removes. After a second run the log had it twice.

**Found by.** An attack on 8ee22399 (model-run).

**Cause.** A step noted where it had begun in the file, and took the lines after that for its own. In the new file other messages had moved the earlier steps' lines there.

**Fix.** The note has a checksum of all that came before, and counts only if that is unchanged. If somebody edits the start of a log, a skipped step prints its lines once more.

**Test.** `test_so_they_are_in_a_new_log_where_their_lines_have_moved`.

## A step that is tried again within one redirection

`until mpiexec --step …; do :; done >table` had the first try's lines twice, since a file that is not appended to was taken to be empty. Every file now gets only the lines that it lacks.
A pipe cannot be read back, so such a loop into one pipe still repeats them. The test is `test_a_step_that_is_tried_again_within_one_redirection_prints_once`.

## A new case in the first place

`for case in 2 3; do mpiexec … --if-finished skip; done >table` was run again with `1 2 3`. Case 2 lost each line that case 1 had printed too, since all that came before its place was unchanged: nothing.

The note now also has the file's checksum at the job's end. If that has changed, the run prints all its lines again, unless the file has every one of them, as after `sort -o`.
The test is `test_and_where_a_new_case_has_taken_the_first_place`.

The new case may print every one of them too, and the file's contents cannot tell that from a second try. So the note has the file's times as well.
The lines are printed again if the file has another time of birth, if `>` opened it and it has been written since, or if it has the same bytes and a later time.
A second try within one `>` thus repeats its lines if something else has printed there in between, as it would without Tocsin.

A log that `: >log` had emptied, and that new runs had filled with the same bytes and more, looked like one that had only grown. Each step now [records where it has written](../script-of-steps.md), which settles that for steps in one parent folder.
