# A Fortran program with Open MPI's folder in `DT_RPATH` did not start

**Showed.** The dynamic linker stopped it with status 127, for an undefined `mpi_conversion_fn_null_`.

**Found by.** A check of [an earlier fix](other-mpi-runs-as-copies.md) (model-run).

**Cause.** It got Open MPI's `libmpi_mpifh`, and under that our `libmpi.so.40`. The linker binds references to data before any constructor runs, so the preloaded library never came to execute the process again.

**Fix.** Our library defines the nine objects that Open MPI 4.1's `libmpi_mpifh` lacked. Another version's, or one that is linked with `-z now`, may need more.

**Test.** `test_it_is_linked[mpifort.openmpi-rpath]` in `tests/jobs/binaries/test_other_libraries.py`.

**Cost.** None.

Reproducers: fortran-with-open-mpi-in-rpath-fails
