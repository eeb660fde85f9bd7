# A flush succeeded though a fault had dropped its message

**Showed.** `MPI_Bsend` and `MPI_Comm_flush_buffer` both succeeded for 8 MiB that a revoke had kept from leaving.

**Found by** the outside check of 3982b716, on the MPI calls (model-run).

**Cause.** The flush asked whether each send was done, and not how.

**Fix.** A buffer keeps the first such failure, and its next flush reports it. A detach does not, since a program that has recovered must get its buffer back.

**Test.** `a_flush_reports_a_revoke_once` in `tests/jobs/mpi/test_freed_requests.py`.

**Cost.** None.

Reproducers: `flush-hides-dropped-message`.
