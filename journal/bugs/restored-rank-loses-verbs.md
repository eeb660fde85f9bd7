# After a rollback, ranks on `verbs` fell back to TCP for good

**Showed.** `rdma_migrate_id` failed with `EACCES` in every restored rank. No release had this.

**Found by.** `test_reads_go_on_after_a_kill_and_the_loss_of_a_node`, which is also its test.

**Cause.** [A fix](rollback-lifts-programs-sandbox.md) had each restored thread call `capset`. That gives the thread new credentials, even if they are equal. The kernel takes a write to an RDMA device only under the very credentials that opened it.

**Fix.** A thread makes such calls only if it has something to drop.

**Cost.** None. A program that has dropped capabilities still falls back to TCP after a rollback.
