# A host that came back with its old disk brought back a removed file

**Showed.** A rank read its first batch twice, with status 0. If the file had only changed meanwhile, the job ended: "here that is another file".

**Found by.** The outside check of 3982b716, on hosts and their own disks (model-run).

**Cause.** Only the memory of the lost tracer knew which copies were the job's.

**Fix.** [Each restore compares the disk's ledger with the checkpoint](../carried-files.md#what-a-restore-leaves-on-a-disk). The ledger lies on the disk itself.

**Test.** `test_a_host_that_comes_back_keeps_only_what_the_checkpoint_lists`, in `tests/jobs/protected_runs/test_protect_returning_hosts.py`.

**Cost.** That of the ledger: a symbolic link for each name on a host's own disk.

Reproducers: rejoined-host-brings-back-removed-file, rejoin-with-old-disk-ends-job
