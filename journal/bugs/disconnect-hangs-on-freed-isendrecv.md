# A disconnect hung on a freed `MPI_Isendrecv`

**Showed.** If nothing matched its send, `MPI_Comm_disconnect` never returned.

**Found by** a model, testing as a user would.

**Cause.** Giving up a request used its `cancel`, which for an exchange covers only the receive.

**Fix.** `Request::give_up` ends each transfer, after asking the partners of both.

**Test.** `test_it_holds_that[disconnect_gives_up_both_halves_of_an_exchange]`.

**Cost.** None.
