# No window could be allocated between containers

**Showed.** With each rank in a user namespace of its own, as under Apptainer, `MPI_Win_allocate` and `MPI_Win_allocate_shared` failed
with "out of memory".

**Found by.** The review of b32fbab.

**Cause.** The members opened rank 0's memory as `/proc/PID/fd/N`, which the kernel allows only to a process that may trace it.

**Fix.** Rank 0 sends the descriptor to the agent, which passes it to the others (`messaging/one_sided/shared_memory.hpp`). If a rollback
loses it on the way, the members begin again.

**Test.** `test_ranks_in_user_namespaces_of_their_own_share_a_window` in tests/jobs/mpi/test_one_sided.py.

**Cost.** Two new messages between a rank and its agent. Making such a window now waits for the agent, as its communicator already did.
A member that has no descriptor free then ends the job, as it does when it needs a link.

Reproducers: shared-window-in-container
