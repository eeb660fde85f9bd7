# A moved rank got an empty file in place of a staged one

**Showed.** Fortran's plain `OPEN` made it, and the job ended with 0. A test for a staged folder silently failed too.

**Found by.** The outside check of 250be545, on hosts (model-run).

**Cause.** `O_CREAT` alone counted as replacing the file, and folders did not count at all.

**Fix.** Only `O_TRUNC` and `O_EXCL` replace it. A folder counts if it had a file with data.

**Test.** `test_a_guest_is_not_misled_about_a_staged_file_that_it_has_never_opened`, in `tests/jobs/protected_runs/test_protect_own_views.py`.

**Cost.** An earlier run's leftover on the first host ends a job that first opens it so after a move, as one on the new host always has.

Reproducers: moved-rank-gets-empty-file-for-staged-input
