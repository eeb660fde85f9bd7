# A resume brought back a staged file that the user had removed

**Showed.** While a job of one host was stopped, the user renamed `q/a` to `q/b` in `$TMPDIR`. The resumed job read both, and ended with 0. If a large leftover had been removed, `tar` of that folder ended the job. Version 0.3.1 did neither.

**Cause.** [The view of cleaned scratch](resumed-job-misses-staged-file-in-cleaned-tmpdir.md) took each entry that had gone for a sign of a cleaner.

**Fix.** That is decided for each top of the survey as a whole. It has been cleaned only if no entry of the user's in it was born before the survey. Births, unlike names, outlast a rename, and count the job's own scratch too. A file system that has none, as an older tmpfs, is judged by its times of modification.

**Rejected.** To take new entries for a sign of the user: the next job's prolog makes some in a cleaned folder.

**What cannot be told.** `rm hold.pid` and `rm *` leave the same disk if that was the folder's only entry. It counts as the user's removal. If several entries were all that it had, they count as cleaned. A cleaner that spares newer files counts as the user.

**Test.** `test_what_the_user_does_to_a_tmpdir_that_was_not_cleaned_stands`, in `tests/jobs/protected_runs/test_protect_moved_answers.py`.
