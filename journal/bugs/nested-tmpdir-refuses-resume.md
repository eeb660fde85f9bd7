# A `$TMPDIR` of two levels made a resume fail

**Showed.** A prolog had made `/local/USER/JOB` again on an emptied disk, and the resume was refused for its missing undo records.

**Found by.** The outside check of e21f217d, on hosts (model-run).

**Cause.** The folder `USER` held `JOB`, and so passed for the job's own files.

**Fix.** Folders that hold only folders count as empty.

**Test.** `test_a_resume_makes_the_files_again_in_a_nested_folder_that_a_prolog_has_made`, in `tests/jobs/protected_runs/test_protect_own_views.py`.

**Cost.** None.

**Left.** Another job's files under `/local/USER` still cause that refusal.

Reproducers: nested-tmpdir-refuses-resume
