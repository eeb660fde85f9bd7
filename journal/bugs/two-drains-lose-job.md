# Two drains were taken for a stop

**Showed.** `tocsin drain` for two of three nodes ended the job with 143, and both commands exited with 0. Without a folder all work was
lost.

**Found by.** The review of b32fbab.

**Cause.** Drains counted towards the majority that tells a scheduler's SIGTERM to all nodes.

**Fix.** Only SIGTERM counts, and without a folder only if no node stays. The drain of the last node is refused. See [the
design](../departures.md).

**Test.** `test_of_three_drains_at_once_on_three_nodes_one_is_refused` in `tests/jobs/protected_jobs/test_protect_departures.py`.

**Cost.** The announcements of demands change.

Reproducers: two-drains-lose-job
