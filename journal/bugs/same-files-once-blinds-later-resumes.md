# One resume with `--same-files` blinded all later ones

**Showed.** The flag was given once. The input was then edited, and the plain command succeeded with a result from two editions. `--protect-ignore` did the same.

**Found by.** A model, testing as a user would.

**Cause.** A job with the flag dropped its notes of those paths and made none.

**Fix.** It notes each such file that it uses, as that is at the next checkpoint, and keeps the notes of missing files, links and listings that still hold. A file that is first missed, or a folder that is first listed, under the flag still gets no note.

**Cost.** With `--checkpoint-dir`, a checkpoint looks at each such file that was opened since the last, reads up to 1,024 small ones, and holds a note of each.

**Test.** `test_a_flag_holds_only_for_the_job_that_has_it`, `test_rows_that_a_crashed_job_has_ignored_are_not_doubled_by_the_next`.
