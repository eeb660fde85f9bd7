# Appending to an old local log ends a moved job

**Showed.** After a host's loss, `echo x >>/tmp/app.1.log` ended the job, since an earlier job had left that log on the lost host. It is a regression: e21f217d goes on.

**Found by.** An outside check of the fixes for hosts' local files (model-run).

**Cause.** `OwnViews::before_open` refuses any open of a missing staged file without `O_EXCL` or `O_TRUNC`, even one that cannot read.

**Fix.** An open that cannot read makes the file with a hole of its old size, and the node's record notes that. Only a read ends the job.

**Test.** `test_a_guest_appends_to_a_log_that_only_its_first_host_had`, in `tests/jobs/protected_runs/test_protect_staged_views.py`.

**Cost.** None.

**Left.** An open for both reading and appending is refused, since reads do not stop for the tracer.

Reproducers: appending-to-an-old-local-log-ends-moved-job
