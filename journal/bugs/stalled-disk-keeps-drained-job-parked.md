# A disk that stalled during a drain kept the job parked

**Showed.** The ranks stood still for as long as one host did not answer the checks before the move, even if that was an idle newcomer.

**Found by.** Reading (model-run).

**Cause.** Only the checks of the code and of the spill disk had deadlines.

**Fix.** The drain is refused after `--outage-timeout`, or 15 s if that is longer, and the ranks go on.

**Test.** `test_a_drain_is_refused_if_another_hosts_disk_does_not_answer`, in `tests/jobs/protected_runs/test_protect_moves.py`.

**Cost.** None.
