# A repaired job waited for ever for the file lock of an evicted node

**Showed.** A node froze within a write in atomic mode, and was evicted. The job was repaired and opened the file again. Its next write waited in silence until the frozen node was killed.

**Found by.** An independent tester of the clients and connectors.

**Cause.** The locks moved to other bytes only with the attempt, which a repair or a shrink does not change. The new communicator has no dead member, so nothing ended the wait.

**Fix.** They also move with the number of deaths that rank 0 knew of when the file was opened.

**Test.** `test_a_shrunken_job_does_not_wait_for_the_file_lock_of_an_evicted_node`.

**Cost.** Two openings of one file with a death in between no longer exclude each other. MPI promises atomicity only within one opening.

Reproducers: `evicted-nodes-atomic-lock-hangs-repaired-job`.
