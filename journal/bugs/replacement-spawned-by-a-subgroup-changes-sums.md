# A replacement that a part of the job had spawned changed its sums

**Showed.** Two models each replaced a dead rank by shrink, spawn and merge. 19 of the second model's 64 sums changed.

**Found by** the outside check of 3982b716, on the MPI calls (model-run).

**Cause.** The root of a spawn took every death in the job for a vacancy, but knew only the replacements in its own communicator. So the second child got the first one's home node.

**Fix.** If the parents are the survivors of a communicator, the children take its dead members' homes, in rank order. Otherwise only deaths count that the root's program has learned of, and whose replacements the root has not met. Other children get the homes of a run without faults. Placement follows the same estimate.

**Not taken.** A list of the lost that a shrink hands on misses survivors that come from `MPI_Comm_create_group`, or from a split of a shrunk world. One record for the job needs an agreement, and still cannot tell whose vacancy a child is for.

**Left.** A root that has learned of a death, and then spawns mere workers, gives the first of them the vacant home. Nothing in the call tells the two cases apart.

**Test.** `test_parts_of_a_job_that_replace_their_own_dead_change_no_bit` in `tests/jobs/mpi/test_reduction_order.py`.

**Cost.** A process keeps the member lists of the last 64 communicators that have lost members.

Reproducers: `replacement-spawned-by-a-subgroup-changes-sums`.
