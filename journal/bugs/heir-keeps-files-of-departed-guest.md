# A host kept the files of a node that had moved on

**Showed.** Its own rank ran `cp $TMPDIR/part.* out`, and a stale copy overwrote a finished result.

**Found by.** The outside check of 3982b716, on hosts and their own disks (model-run).

**Cause.** A node's copies were removed only if that node returned.

**Fix.** [Each restore compares the disk's ledger with the checkpoint](../carried-files.md#what-a-restore-leaves-on-a-disk), on every host.

**Test.** `test_a_host_keeps_nothing_of_a_node_that_has_moved_on`, in `tests/jobs/protected_runs/test_protect_returning_hosts.py`.

**Cost.** That of the ledger: a symbolic link for each name on a host's own disk.

Reproducers: heir-keeps-files-of-departed-guest
