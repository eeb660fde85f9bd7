# An array section ignored a datatype that reorders it

**Showed.** Through MPICH's `mpi_f08`, `MPI_Isend` of a row with a datatype that reverses it delivered the row as it was.

**Found by.** The review of b32fbab.

**Cause.** A section with gaps is sent as plain bytes, after a check only that the datatype has no gaps.

**Fix.** The check also packs one item, and refuses a datatype that moves any byte. The message names the cure: copy the section
first.

**Test.** `test_a_nonblocking_send_that_would_reorder_a_section_is_refused` in tests/jobs/mpi/test_fortran.py.

**Cost.** Such a call now ends the job. Others with a section pack one item up to four times.

Reproducers: mpich-f08-section-order
