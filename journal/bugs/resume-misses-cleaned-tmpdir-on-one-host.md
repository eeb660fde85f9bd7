# A job on one host went on though its `$TMPDIR` had been cleaned

**Showed.** It collected parts there, was requeued, and ended with 0 and a result that lacked the earlier parts.

**Found by.** The outside check of e21f217d, on hosts (model-run).

**Cause.** With one host no disk was known to be a host's own, so nothing was carried. And a closed output that has gone was missed only when it was opened.

**Fix.** With `--checkpoint-dir`, a single host carries what is under `$TMPDIR`, `/tmp` and `/dev/shm`. Where that cannot be carried, as with several nodes on the host, the job ends if it lists a folder there from which an output has gone.

**Test.** `test_a_job_on_one_host_does_not_go_on_without_what_was_cleaned_from_its_tmpdir`, in `tests/jobs/protected_runs/test_protect_own_views.py`.

**Cost.** Such a job's checkpoints now hold its scratch files, as those of a job on several hosts do.

Reproducers: resume-misses-cleaned-tmpdir-on-one-host
