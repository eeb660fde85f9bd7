# An unprotected restart ran an edited `env.conf`

**Showed.** A wrapper sourced a file that was edited during the run. After a kill the job restarted with the new one, and exited with 0. The reproducer is `restart-runs-edited-sourced-file`.

**Found by.** The outside check of 3982b716, on the operator's tools (model-run).

**Cause.** A sourced file counted as code only by the end of its name.

**Fix.** A file also counts if a shell opens it to read, and closes it with no `dup2` or `fork` in between, which tells it from a redirection. The job may still rewrite such a file for its next attempt, so each process now reports the other names that it writes. A limit of 512 ended a job that wrote `latest` after its frames (`restart-refused-for-jobs-own-restart-pointer`).

**Test.** `test_a_script_that_a_wrapper_calls` and the next in `tests/jobs/same_code/test_changed_scripts.py`.

**Cost.** Without `--protect`, one datagram for each name that a process writes. At first that [held too many files](restart-refused-for-jobs-own-step-file.md).

**Later.** [`csh` and Python's `exec`](restart-runs-edited-file-of-python-exec.md) are covered too.
