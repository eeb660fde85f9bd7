# A rack that came back cost a checkpoint and a rollback for each host

**Showed.** Five hosts were admitted within 0.3 s. The job took five checkpoints and five rollbacks, with hardly a step between them.

**Cause.** Each crowded host had a turn of its own.

**Fix.** They share one, which is given a second after the last admission. Each checks its own move, as if the hosts before it had been relieved, and announces the result.
The generation ends once all have. To end it at the first result would leave the other checks unfinished, and to withdraw after a refusal would let the parked ranks run on.

**Test.** `test_hosts_that_join_together_get_their_ranks_in_one_rollback` in `tests/jobs/protected_jobs/test_protect_joining.py`.

**Cost.** A host that joins gets its ranks a second later. The job runs meanwhile.

Reproducers: rack-rejoins-with-one-rollback-each
