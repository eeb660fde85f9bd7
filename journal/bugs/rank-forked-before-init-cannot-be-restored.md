# A rank that had forked before `MPI_Init` could not be restored

**Showed.** A program loaded MPI, forked, and called `MPI_Init` in the child, as Python's `multiprocessing.Process` does. Its checkpoints were confirmed, but every
rollback or resume died of SIGSEGV.

**Found by.** A tester of client programs.

**Cause.** The library noted its pid when it was loaded. The save then found no main thread, and left the image without a thread pointer.

**Fix.** `MPI_Init` notes the pid again.

**Test.** `test_a_rank_may_be_a_fork_of_the_process_that_has_loaded_mpi`, in `tests/jobs/protected_processes/test_protect_wrappers.py`.

**Cost.** None.

Reproducers: rank-forked-before-init-cannot-be-restored
