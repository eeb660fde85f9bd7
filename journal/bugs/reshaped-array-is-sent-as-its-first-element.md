# A whole array was sent as copies of its first element

**Showed.** In a binary for MPICH's `mpi_f08`, an array that `reshape` had allocated summed to `2 2 2 2` for `2 4 6 8`.

**Found by** a tester of the MPI calls (model-run).

**Cause.** Strides were multiplied by the descriptor's `span`, which gfortran 11 does not set for such an array.

**Fix.** They count elements, as in MPICH. That is wrong for [a pointer to a component](mpich-f08-pointer-to-component-sends-other-fields.md).

**Test.** `test_an_array_that_an_intrinsic_has_allocated_is_sent_whole` in `tests/jobs/mpi/test_fortran.py`.

**Cost.** None.

Reproducers: `reshaped-array-is-sent-as-its-first-element`.
