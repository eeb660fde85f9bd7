# An exclusion moved ranks where they could not go on

**Showed.** After three kills on one node, a job that kept one copy had no room for another checkpoint. One with a local file that cannot be carried ended.

**Found by.** The outside check of 3982b716, on hosts (model-run).

**Cause.** Only drains and hand-overs were checked.

**Fix.** A host on which many ranks have died makes [the same check](../moving-ranks.md) before it excludes itself. If that fails, its ranks stay. A host that cannot start them, or on which they die in a loop, still gives them up unchecked, since staying would end the job too.

**Test.** `test_ranks_that_are_often_killed_stay_if_no_other_host_has_room` and the next, in `tests/jobs/protected_runs/test_protect_moves.py`.

**Cost.** That rollback takes two more round trips to each host.

Reproducers: exclusion-moves-ranks-where-they-do-not-fit
