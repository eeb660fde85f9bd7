# `MPI_COMM_TYPE_HW_GUIDED` gave no communicator in a binary for Open MPI 5

**Showed.** The split by `mpi_shared_memory` succeeded with `MPI_COMM_NULL`.

**Found by** the outside check of 3982b716, on the MPI calls (model-run).

**Cause.** The table of Open MPI's constants lacked the two types of version 5, and an unknown type passed for `MPI_UNDEFINED`.

**Fix.** Both are converted, and an unknown type is an error. The other libraries' names for a node are known, and an unguided split of several nodes goes by node. Process sets are named in any case, as in those libraries.

**Test.** `tests/programs/third_party/open_mpi_oddities.c`.

**Cost.** None.

Reproducers: `open-mpi-5-hardware-split-gives-null`, `lower-case-process-set-is-refused`.
