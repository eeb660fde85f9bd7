# Deaths on most nodes were taken for the program's bug

**Showed.** On three nodes of four, every rank died of SIGBUS. The fourth could have run the job, which ended with 135.

**Found by** trying the suspicion that deaths on half of the nodes pass for the program's own bug.

**Cause.** Half of the nodes always stayed in use, so that [a storm of kills](../crashing-nodes.md#when-half-are-excluded-already) cannot herd the ranks. The sick ones took turns.

**Fix.** When a rank's deaths would end the job and the limit is reached, the nodes in use are halved, and so on down to one. That takes two signs that the nodes are at fault,
since the newest checkpoint: more ranks have died than half the number of nodes, and some node in use has lost none. Each halving moves ranks onto that node, so a true bug
soon shows there, and ends the job. Without those signs, a bug that is in every rank would pile them all on one node.

**Test.** `test_all_nodes_but_one_may_be_sick` and the two after it, in `tests/jobs/faults/test_crashing_nodes.py`. With 2 of 3, 3 of 4, 4 of 5, 6 of 8 and 7 of 8 nodes sick,
36 protected jobs of 36 finished, where none of 18 had.

**Cost.** The ranks must fit on the nodes that are left. A bug of most ranks can cost a halving before it ends the job: 14 to 43 rollbacks on 7 or 8 nodes, where it took 15 to 42.
A bug of one rank costs what it did. An exclusion has one more field, and a death after `MPI_Finalize` is announced.

Reproducers: most-nodes-sick-ends-job
