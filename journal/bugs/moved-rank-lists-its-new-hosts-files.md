# A moved rank lists files that only its new host had

**Showed.** After a drain, a rank's `part.*` took in a `part.9` that had been left on the spare, with status 0.

**Found by.** [A reading of the manual's caveats](../checks/caveats.md) (model-run).

**Cause.** [A node's view](../own-views.md) hides other nodes' entries, but not those from before the job.

**Tried first.** To hide such files [broke ordinary jobs](guest-lists-its-new-hosts-leftovers.md).

**Fix.** By [one rule](../own-views.md#one-rule), they are hidden.

**Test.** `test_a_moved_rank_gets_its_first_hosts_answers`, in `tests/jobs/protected_runs/test_protect_moved_answers.py`.
