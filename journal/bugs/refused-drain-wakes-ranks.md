# A refused drain woke the ranks just before a rollback

**How it showed.** Under load, `test_of_three_drains_at_once_on_three_nodes_one_is_refused` once found
the line that says output is repeated, though the ranks should have stayed parked.

**Found by.** A test that failed on a busy machine.

**Cause,** from the job's log and from reading. The last node refused its own drain as soon as the
other had left. That resumed its ranks, a moment before the rollback for the other's ranks.

**Fix.** Halted ranks stay parked once a node with ranks has been evicted.

**Test.** `test_a_refusal_between_a_departure_and_its_rollback_leaves_the_ranks_parked`, in
`tests/jobs/protected_jobs/test_protect_departures.py`, which holds the rollback up by stopping the tracer.

**Cost.** None: the ranks that stay parked are about to be killed. A refusal looks at each node's state once.

Reproducers: none
