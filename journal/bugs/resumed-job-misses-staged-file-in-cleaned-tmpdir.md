# A resumed job missed what had been staged in its cleaned `$TMPDIR`

**Showed.** A job of one host was stopped, and the scheduler emptied `$TMPDIR`. The resumed job tested for a staged input, found none, and ended with 0.

**Found by.** Reading (model-run).

**Cause.** Only the job's own files there were known, and only a guest was shown its first host's.

**Fix.** Such a job surveys `$TMPDIR`, `/tmp` and `/dev/shm`. What has gone from there at a resume is shown as [a moved rank's missing files](../own-views.md#one-rule) are.

**Test.** `test_a_job_of_one_host_does_not_miss_what_was_staged_in_its_cleaned_tmpdir`, in `tests/jobs/protected_runs/test_protect_moved_answers.py`.

**Cost.** Each checkpoint of such a job [looks at what is in those places](../own-views.md#cost).
