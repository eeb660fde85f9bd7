# A host that joined again still had what its rank made after the checkpoint

**Showed.** The rank returned, appended to that file, and had a line twice, with status 0.

**Found by.** The outside check of 3982b716, on hosts and their own disks (model-run).

**Cause.** Nobody undid a lost host's changes on its own disk, and a rank on its first disk is no guest.

**Fix.** [Each restore compares the disk's ledger with the checkpoint](../carried-files.md#what-a-restore-leaves-on-a-disk), and removes what that does not list. A staged file that the rank had changed cannot be put back, so the job ends if it opens that.

**Test.** `test_a_host_that_comes_back_keeps_only_what_the_checkpoint_lists`, in `tests/jobs/protected_runs/test_protect_returning_hosts.py`.

**Cost.** That of the ledger: a symbolic link for each name on a host's own disk.

Reproducers: rejoined-host-keeps-undone-local-file
