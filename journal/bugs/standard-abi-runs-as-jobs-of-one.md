# A binary for the standard ABI ran as jobs of one rank

**Showed.** A program built with MPICH 5's `mpicc_abi` ran to its end in every process as rank 0 of 1, and wrote its results. Only then did `mpiexec` fail.

**Cause.** It needs `libmpi_abi.so.1`. We had none, so MPICH's was loaded.

**Fix.** We have that library: see [the design](../mpi-4-and-the-standard-abi.md).

**Test.** `tests/jobs/binaries/test_standard_abi.py`.
