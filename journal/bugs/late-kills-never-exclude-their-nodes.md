# Two nodes whose ranks were killed after `MPI_Finalize` kept them

**Showed.** On two nodes of four, each rank was killed as it wrote its results. The protected job rolled back again and again, though the other two could have finished it.

**Found by** trying the suspicion that deaths on half of the nodes pass for the program's own bug.

**Cause.** Only deaths before `MPI_Finalize` counted against a node. One such node was still left after 20 kills in a row, but with two, each rank outlived some of the other's deaths.

**Fix.** A `SIGKILL` after `MPI_Finalize` counts as well.

**Test.** `test_kills_after_mpi_finalize_count_against_their_nodes` in `tests/jobs/test_crashing_nodes.py`.

**Cost.** Other nodes do not hear of such a death, so it is not weighed against theirs. Three of them may exclude a healthy node, which costs a spare or some speed.
