# A cancelled `MPI_Isendrecv` delivered its message

**Showed.** `MPI_Test_cancelled` said yes, so the program sent the message again, and it arrived twice.

**Found by.** The outside check of e21f217d, on the clients (model-run).

**Cause.** Only the receive was cancelled, and the request reported that half's status.

**Fix.** `MPI_Cancel` fails with `MPI_ERR_REQUEST`, as on MPICH, and the request goes on. No better result exists: the send cannot be taken back, and a cancel that silently did nothing would leave `MPI_Wait` waiting, which MPI forbids.

**Test.** `an_exchange_is_not_half_cancelled` in `tests/jobs/mpi/test_mpi4_calls.py`.

**Cost.** None.

Reproducers: cancelled-isendrecv-is-delivered
