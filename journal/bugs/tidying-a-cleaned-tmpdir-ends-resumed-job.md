# Tidying a cleaned `$TMPDIR` ended a resumed job

**Showed.** Its closing `rm -rf $TMPDIR/*` was refused, where that folder was on the working folder's file system.

**Found by.** The outside check of 250be545, on hosts (model-run).

**Cause.** Nothing was carried there, so [the listing could only be refused](resume-misses-cleaned-tmpdir-on-one-host.md).

**Fix.** A job of one node carries those files too.

**Test.** `test_a_job_on_one_host_does_not_go_on_without_what_was_cleaned_from_its_tmpdir`, in `tests/jobs/protected_runs/test_protect_own_views.py`.

**Cost.** Its checkpoints hold them.

**Left.** Several nodes on one host, and files with hard links, still meet that refusal. The listing of `rm` cannot be told from that of `cat *`.

Reproducers: tidying-a-cleaned-tmpdir-ends-resumed-job
