# An evicted rank deleted a file

**Showed.** A rank that ran again before the rest of its evicted node went through with `MPI_File_delete`.

**Found by.** Reading which calls of MPI-IO wait for the lease.

**Cause.** It did not, where writes, `MPI_File_set_size` and `MPI_File_close` do. `MPI_File_preallocate` did only as it began, and not after its wait for the other ranks, which no test has shown to do harm.

**Fix.** Both wait for it just before the system call.

**Test.** `test_a_rank_that_thaws_first_neither_deletes_nor_extends_a_file` in `tests/jobs/faults/test_leases.py`.

**Cost.** Each reads the clock.

**Left.** As with a write, a pause may fall between the look at the lease and the system call.

Reproducers: none.
