# The sized logicals were missing

**Showed.** `mpicc_abi` did not know `MPI_LOGICAL4`, and MPICH 5's value of it gave `MPI_ERR_TYPE`.

**Found by.** The outside check of 3982b716, on the clients (model-run).

**Cause.** The front ends mapped these handles to other datatypes, so the core and the headers had no names for them.

**Fix.** `MPI_LOGICAL1` to `MPI_LOGICAL16` and `MPI_INTEGER16` are datatypes of the core, with MPICH 5's values. `MPI_REAL2` and `MPI_COMPLEX4` have names, and are refused when used.

**Test.** `sized_logicals` in `tests/jobs/mpi/test_mpi4_calls.py`.

**Cost.** None.

Reproducers: sized-logicals-are-missing
