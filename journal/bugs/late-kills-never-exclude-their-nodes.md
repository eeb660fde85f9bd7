# Two nodes whose ranks were killed after `MPI_Finalize` kept them for long

**Showed.** On two nodes of four, each rank was killed as it wrote its results. The protected job rolled back at least 20 times before it left either.

**Found by** trying the suspicion that deaths on half of the nodes pass for the program's own bug.

**Cause.** Only deaths before `MPI_Finalize` counted against a node. So only the limit of 20 kills in a row moved a rank, and each time that it outlived the other's death, that count began again.

**Fix.** A `SIGKILL` after `MPI_Finalize` counts as well.

**Test.** `test_kills_after_mpi_finalize_count_against_their_nodes` in `tests/jobs/faults/test_crashing_nodes.py`.

**Cost.** Other nodes do not hear of such a death, so it is not weighed against theirs. Three of them may exclude a healthy node, which costs a spare or some speed.
