# Some Fortran arguments lacked their standard names

**Showed.** `MPI_Win_fence(assert=0, win=w)` did not compile.

**Found by.** The outside check of 3982b716, on the clients (model-run).

**Cause.** The table avoids `assert` and `index`, which C's library has taken, and Fortran got the table's names. Two rows said `fh` for `file`.

**Fix.** The modules use the standard's names.

**Test.** `test_fortran_arguments_have_the_standards_names` in `tests/jobs/mpi/test_mpi4_calls.py`.

**Cost.** None.

Reproducers: fortran-keywords-differ-from-standard
