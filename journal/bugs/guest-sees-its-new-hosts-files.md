# A moved rank's `stat` and listings showed its new host's files

**Showed.** Two nodes came to share a host. Each summed the parts in `$TMPDIR`, and counted the other's too. A rank that had only looked for a guest's folder lost it when the guest moved on.

**Found by.** Reading, after the check of 3982b716 (model-run).

**Cause.** Only opens and changes were checked.

**Fix.** Each node has [its own view](../own-views.md) of the disk.

**Test.** `test_nodes_that_share_a_host_see_only_their_own_entries` and the two after it, in `tests/jobs/protected_runs/test_protect_own_views.py`.

**Cost.** See that page.

**Left.** A listing shows what was staged on the new host.
