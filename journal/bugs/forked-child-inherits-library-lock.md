# Parking hung a forked child, and stalled bound threads

**Showed** With no fault, a child hung in `MPI_Comm_rank`, and nested OpenMP regions with `OMP_PROC_BIND` stood still for 5 s at a
checkpoint.

**Found by.** The review of b32fbab.

**Cause** A child could be born while the checkpoint thread held the library's lock. A new bound thread waits for its creator with every
signal blocked, and the creator could be parked first.

**Fix** A child does not use the lock. If a thread sleeps with the park signal blocked, the others are let go for a moment, and parked
again.

**Test** `test_a_child_that_is_forked_during_a_checkpoint_can_ask_for_its_rank` in `tests/jobs/protected_processes/test_protect_parking.py`, and
`Threads.AThreadMayWaitForAParkedOneWithEverySignalBlocked`.

**Cost** None.

Reproducers: forked-child-inherits-library-lock, bound-openmp-threads-stall-checkpoints
