# Asking for the name of a null handle ended the job

**Showed.** `MPI_Comm_get_name(MPI_COMM_NULL, …)` failed, and so did the calls for datatypes and windows. MPI 4.1 allows them.

**Found by.** The outside check of e21f217d, on the clients (model-run).

**Cause.** The entry points checked the handle.

**Fix.** They give the constant's name.

**Test.** `null_handles_have_names` in `tests/jobs/mpi/test_mpi4_calls.py`.

**Cost.** None.

Reproducers: name-of-null-handle-ends-job
