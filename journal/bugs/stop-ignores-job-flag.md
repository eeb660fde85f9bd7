# `--job` was ignored beside `--hosts`

**Showed.** `tocsin checkpoint --stop` stopped another job with the same key.

**Found by.** The review of b32fbab.

**Cause.** Only the search on this machine looked at the id.

**Fix.** The job that answers must have that id, or the command fails and says which one it found.

**Test.** In `tests/jobs/checkpoints/test_shared_places.py`: `test_a_command_for_one_job_is_not_given_to_another`.

**Cost.** None.

Reproducers: stop-ignores-job-flag
