# A drain was not refused when the files did not fit on the new host

**Showed.** The job waited for room until `--outage-timeout`, and failed.

**Found by.** The outside check of 3982b716, on hosts and their own disks (model-run).

**Cause.** The check asked only whether the names were free.

**Fix.** It also checks blocks, inodes and the right to make each path. After a loss, a host whose whole disk is too small is passed over.

**Test.** `test_a_drain_is_refused_if_the_files_would_not_fit`, in `tests/jobs/protected_runs/test_protect_returning_hosts.py`.

**Cost.** It is refused even if another host has room.

Reproducers: drain-onto-small-local-disk-ends-job
