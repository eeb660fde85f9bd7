# A blocking call on an array section erased what another receive had put there

**Showed.** In a binary for MPICH's `mpi_f08`, a row held `1 2 3 0 0 0` for `1 2 3 4 5 6`.

**Found by** the outside check of 3982b716, on the MPI calls (model-run).

**Cause.** A section with gaps is copied before the call, and all of it was copied back.

**Fix.** Only the bytes that the call has changed go back.

**Test.** `test_a_blocking_call_leaves_the_rest_of_its_section_alone` in `tests/jobs/mpi/test_fortran.py`.

**Cost.** A second copy of such a section, if the call may write to it.

Reproducers: `section-copy-back-erases-received-data`.
