# Checkpoints left out the local files of a host that had joined again

**Showed.** The host's second loss ended the job: "a lost node held the only copy".

**Found by.** The outside check of 3982b716, on hosts and their own disks (model-run).

**Cause.** A disk's users were counted over all seats, so the host's dead old self was a second user. A job that began on one host kept a count of one.

**Fix.** The count is over the hosts of the present plan, and over the logical nodes' first hosts (`CarriedFiles::find_sharing`).

**Test.** `test_the_files_of_a_host_that_has_come_back_are_carried`, in `tests/jobs/protected_runs/test_protect_returning_hosts.py`.

**Cost.** Each `Quiesce` has the whole placement.

Reproducers: rejoined-host-loses-local-files, rejoined-hosts-files-are-not-carried
