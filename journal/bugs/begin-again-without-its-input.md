# A job began again though its input had gone

**Showed.** An input was read before the first checkpoint, and later removed. When the job's one copy was lost, the undo took all its results away. The job then failed, or a program with defaults ended with 0.

**Found by.** An attack on [beginning again](../limits.md#one-copy-and-the-oom-killer) (model-run).

**Cause.** A rollback passes over an input that has gone, since a slower run would have missed it too. That risks one interval, but here it risked the whole run.

**Fix.** A job that chooses to go back past a confirmed checkpoint, to its start or to [an older one](../fallback-checkpoints.md#trying-an-older-one), first needs every input that it would read again.
A node remembers its inputs across rollbacks for that, since the loss may show only once a rollback to the newest checkpoint has begun.
Each rollback also removed all of a node's notes of what it had read, so if that node was lost later, its heir had nothing to check. It now removes only those from after its checkpoint.

**Left.** The notes are beside the undo records. If the hosts share no such folder, a lost node reads its input as it is then, as after any rollback.

**Test.** `test_it_keeps_its_results_if_an_input_that_it_would_read_again_has_gone` and `test_an_input_that_only_a_lost_node_had_read_is_checked_after_an_earlier_rollback`.
