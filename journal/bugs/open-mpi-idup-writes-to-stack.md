# Open MPI's interface mishandled a death in two ways

**Showed.** When `MPI_Comm_idup` failed, four bytes of the program's stack changed. And a death or a revoke had MPICH's error
class, which a program built for Open MPI does not know.

**Found by.** The review of b32fbab.

**Cause.** The library keeps the address of the new handle, to set it to null on failure, and the converting layer had given it
that of a temporary. The table of constants lacked ULFM's, which Open MPI 4's header does not have.

**Fix.** For calls that return a communicator and a request, our handle lives until a wait or a test completes the request, and is
converted again then (`open_mpi/pending_comms.hpp`). The table has Open MPI 5's three classes, and its `MPI_FT`.

**Test.** `test_a_death_is_reported_in_open_mpis_terms` in tests/jobs/binaries/test_open_mpi_binaries.py.

**Cost.** One atomic load for each request that completes through this interface.

Reproducers: open-mpi-idup-writes-to-stack, open-mpi-fault-codes
