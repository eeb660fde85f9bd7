# `MPI_Isendrecv` refused an array section

**Showed.** In a binary for MPICH's `mpi_f08`, a section with gaps ended the job in `MPI_Isendrecv`, and in `MPI_Isend` or `MPI_Irecv` with a large count.

**Found by.** The outside check of 3982b716, on the clients (model-run), by reading.

**Cause.** The generator knew a transfer by its argument `tag`, and only with an `int` count.

**Fix.** It knows `sendtag` and large counts too.

**Test.** `test_exchanges_and_large_counts_take_sections` in `tests/jobs/mpi/test_fortran.py`.

**Cost.** None.
