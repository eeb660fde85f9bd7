# After a repair, `MPI_Intercomm_merge` put the two sides in the other order

**Showed.** With the same `high` on both sides, the merged ranks and their sums changed in mid-run.

**Found by** a tester of the MPI calls (model-run).

**Cause.** The tie was broken by the processes' ids, and a replacement has a new one.

**Fix.** An intercommunicator records which side goes first: that whose leader has the lower rank in `peer_comm`, the parents of a spawn, or else that with the lower home nodes.

**Left.** Two sides with the very same homes that meet at a port, or come from groups, still go by ids.

**Test.** `test_losing_nodes_changes_no_bit` in `tests/jobs/mpi/test_reduction_order.py`.

**Cost.** None.

Reproducers: `merged-ranks-change-order-after-repair`.
