# A failed `MPI_Comm_idup` wrote to memory that the program had reused

**Showed.** A program copied the new handle out of its variable, and used that memory for something else. A death then failed the duplication, which overwrote the memory, or crashed if it was gone. `MPIX_Comm_ishrink` had the same code.

**Found by.** The outside check of 3982b716, on messaging (model-run), by reading.

**Cause.** The library kept the variable's address, to set it to `MPI_COMM_NULL` on failure.

**Fix.** It writes only if the memory can be read and still holds the handle (`replace_if_unchanged`). So do the other two binary interfaces.

**Not taken.** Never to write late. Programs test the variable for null after a failure, as the manual has them do for `MPIX_Comm_ishrink`.

**Test.** `handles_have_moved` in `tests/programs/late_failures.cpp`, on our interface and on Open MPI's.

**Cost.** One system call for a creation that fails.
