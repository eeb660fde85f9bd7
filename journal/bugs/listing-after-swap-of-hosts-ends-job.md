# A listing of `$TMPDIR` ended a job whose ranks had resumed on other hosts

**Showed.** The job was told that a file "has gone since the checkpoint", though that file had been carried to the host where its rank now ran.

**Found by.** The generated file jobs, on de5113c4, with 5 seeds of 120.

**Cause.** [The check for a cleaned `$TMPDIR`](resume-misses-cleaned-tmpdir-on-one-host.md) counted every output that had been written on the host's disk. No release had it.

**Fix.** It counts only those of the ranks that run there.

**Test.** `test_hosts_that_have_swapped_their_ranks_may_list_their_disks` in `test_protect_moved_results.py`.

**Cost.** None.

Reproducers: listing-after-swap-of-hosts-ends-job
