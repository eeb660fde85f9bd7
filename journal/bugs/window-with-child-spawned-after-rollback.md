# MPI_Win_allocate spun with a child spawned after a rollback

**Showed** A restored rank and a newer child tried for ever to share a window's memory.

**Found by.** The review of b32fbab.

**Cause** They compared how often each had been restored, to see whether the memory's handle was stale.

**Fix** Each member compares only its own count, from before a barrier that precedes the handle.

**Test** `test_a_restored_rank_shares_a_window_with_a_new_child` in `tests/jobs/protected_processes/test_protect_parking.py`.

**Cost** One more barrier in making a window within a node.

Reproducers: window-with-child-spawned-after-rollback
