# `MPI_Comm_connect` waited for a server that had finalized

**Showed.** Each waited for the other.

**Found by** the outside check of 3982b716, on the MPI calls (model-run).

**Cause.** The server's port stayed open.

**Fix.** A process closes its ports when it leaves the job.

**Test.** `tests/jobs/mpi/test_endless_waits.py`.

**Cost.** None.

Reproducers: `connect-to-finalized-server-hangs`.
