# A revoke did not release `MPI_Comm_accept`

**Showed.** The servers' root waited for a client that never called.

**Found by** the outside check of 3982b716, on the MPI calls (model-run).

**Cause.** The two roots talk on a private communicator, which no program can revoke.

**Fix.** A root passes a revoke of its own communicator on to that one. `MPI_Intercomm_create` uses the program's `peer_comm`, which the program must revoke itself.

**Test.** `tests/jobs/mpi/test_endless_waits.py`.

**Cost.** None.

Reproducers: `revoke-does-not-release-accept`.
