# Other nodes cut short a held-up rank's grace after `MPI_Abort`

**Showed.** The test of [abort-kills-starved-rank](abort-kills-starved-rank.md) failed under sanitizers, in half of its runs: the
rank's reason was missing.

**Found by.** A whole run of the tests.

**Cause.** A node whose own ranks were gone waited one more second for the others, and then ended the job by itself. So across
nodes the grace was two seconds, not ten.

**Fix.** After `MPI_Abort` it waits for the longest grace as well.

**Test.** `test_the_other_nodes_do_not_end_the_job_while_such_a_rank_is_waited_for` in `tests/jobs/launching/test_aborts.py`.

**Cost.** If a node is frozen, a job that has called `MPI_Abort` ends 10 s later.

Reproducers: none
