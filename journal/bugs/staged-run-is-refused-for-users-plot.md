# A staged working folder was refused for the user's plot among the results

**Showed.** The working folder was copied away and back, and the user had put a file in `../results`. That was taken for a later run's. The reproducer is `staged-run-is-refused-for-users-plot`.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** A copy of the working folder cannot say whether a job has run since.

**Fix.** A job also sets its extended attribute on each older outside folder in which it writes. At first only a resumed job did, and a backup then went on among a fresh run's results (`backup-resumes-over-fresh-runs-results`). An original folder that has none since the stop is not searched.

**Test.** `test_a_staged_working_folder_goes_on_beside_a_new_file_among_the_results` in `tests/jobs/protected_runs/test_protect_backups.py`.

**Cost.** The attribute stays on those folders. Without extended attributes the resume is still refused.
