# After a loss, ranks went to a host that lacked their input

**Showed.** "Cannot open mesh again", though three other hosts had it.

**Found by.** The outside check of 3982b716, on hosts and their own disks (model-run).

**Cause.** Every refusal of a restore ended the job.

**Fix.** If the ranks have come from a host with other local disks, the new host is excluded and another is tried.

**Test.** `test_after_a_loss_a_host_that_cannot_have_the_files_is_passed_over`, in `tests/jobs/protected_runs/test_protect_returning_hosts.py`.

**Cost.** Where no host will do, the job ends after a few more rollbacks.

Reproducers: empty-newcomer-gets-ranks-and-ends-job
