# Binaries for other libraries' Fortran modules died of missing symbols

**Showed.** A large count, a `PMPI_` name or a C pointer ended a binary for MPICH with 127. A comparison of two handles ended one for Open MPI 5.

**Found by** the outside check of 3982b716, on the MPI calls (model-run).

**Cause.** Nothing compared our exports with theirs.

**Fix.** The names are there, and a test compares the calls with those of the installed libraries.

**Left.** gfortran's tables for the handle types (`__vtab_*`), which a program needs to pass a handle as `class(*)`.

**Test.** `tests/jobs/binaries/test_exports.py`.

**Cost.** None.

Reproducers: `mpich-fortran-names-are-missing`, `open-mpi-5-handles-cannot-be-compared`.
