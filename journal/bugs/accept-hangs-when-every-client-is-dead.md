# `MPI_Comm_accept` waited for ever after its client had died

**Showed.** The server was the only live process.

**Found by** the outside check of 3982b716, on the MPI calls (model-run).

**Cause.** The call watched only its own communicator.

**Fix.** It fails once all the other processes that it knows of are dead.

**Test.** `tests/jobs/mpi/test_endless_waits.py`.

**Cost.** None.

Reproducers: `accept-hangs-when-every-client-is-dead`.
