# A message of no items with `MPI_DATATYPE_NULL` ended the job

**Showed.** `MPI_ERR_TYPE`, in a program that runs on MPICH.

**Found by.** The outside check of 3982b716, on the clients (model-run).

**Cause.** Only the collectives let an empty buffer do without a datatype.

**Fix.** The generator applies that rule to every buffer that has a count and a datatype.

**Test.** `an_empty_message_has_no_datatype` in `tests/jobs/mpi/test_lenient_usage.py`.

**Cost.** One comparison in each such call.

Reproducers: empty-message-with-null-type-is-refused
