# A binary for Open MPI reached calls that convert nothing

**Showed.** `MPI_Status_c2f08` and its kin copied 20 bytes of 24, so the count was lost. conda-forge's mpi4py found `MPI_Bcast_c`, which refused its handles.

**Found by** the outside check of 3982b716, on the MPI calls (model-run).

**Cause.** A front end left out the calls that its interface was thought to lack. The dynamic linker then found those of `libmpi.so.12`.

**Fix.** Both front ends define every call of the core. `MPI_F08_STATUS_IGNORE` is Open MPI's own.

**Test.** `tests/programs/third_party/open_mpi_oddities.c`, and `tests/jobs/binaries/test_exports.py`.

**Cost.** None.

Reproducers: `open-mpi-status-conversion-loses-count`, `open-mpi-binary-reaches-unconverted-calls`.
