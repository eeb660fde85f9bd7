# Ranks that were killed after `MPI_Finalize` could be rolled back for ever

**Showed.** `test_a_bug_of_most_ranks_ends_the_job_though_one_node_has_none_of_them` was still running after 527 rollbacks. Three ranks were killed after `MPI_Finalize` each time.

**Found by.** A run of the tests on a busy machine, with pauses in the agents' loops.

**Cause.** Each rank now and then outlived another's death, so none was killed 20 times in a row. The limit of 200 recoveries is meant for that. But it counts only recoveries that follow
a death notice, and a death after `MPI_Finalize` has none.

**Fix.** The node on which such a death happens counts the recovery.

**Test.** `test_ranks_that_are_killed_in_turn_after_mpi_finalize_end_a_protected_job` in `tests/jobs/faults/test_crash_loops.py`.

**Cost.** None.

Reproducers: the tests.
