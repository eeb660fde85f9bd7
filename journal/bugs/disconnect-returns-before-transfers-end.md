# `MPI_Comm_disconnect` did not wait for pending transfers

**Showed.** Both sides freed their requests and disconnected. The receiver found up to all 32 MiB wrong, with status 0.

**Found by** the outside check of 3982b716, on the MPI calls (model-run).

**Cause.** The call saw that requests held the communicator, and only declined to mark it as disconnected.

**Fix.** It first completes the communicator's freed requests and buffered sends. If a death or a revoke has dropped one, it frees the communicator and reports that fault.

**Test.** `tests/jobs/mpi/test_freed_requests.py`.

**Cost.** A freed request that nothing ever matches, which MPI forbids, blocked the call until [a later fix](disconnect-hangs-on-freed-listener.md).

Reproducers: `disconnect-returns-before-transfers-end`.
