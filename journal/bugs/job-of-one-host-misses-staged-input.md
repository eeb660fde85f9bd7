# A job that had begun on one host missed its staged inputs after a move

**Showed.** A host joined, and the first was drained. The rank's test for a local input failed, and the job ended with 0.

**Found by.** The outside check of 3982b716, on hosts (model-run), by reading.

**Cause.** Only a job of several hosts noted [what was staged](../own-views.md).

**Fix.** A single host looks at the first checkpoint after another has joined. It looks at its start if it may resume elsewhere, with `--checkpoint-dir` and a working folder on a file server. That second case has no test.

**Test.** `test_a_job_that_began_on_one_host_does_not_miss_what_was_staged_there`, in `tests/jobs/protected_runs/test_protect_newcomers.py`.

**Cost.** Until then, each checkpoint of such a job lists its hidden folder once more.
