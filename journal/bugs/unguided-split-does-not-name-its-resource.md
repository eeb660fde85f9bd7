# An unguided split did not name its resource

**Showed.** `MPI_COMM_TYPE_HW_UNGUIDED` gave a communicator, but left `mpi_hw_resource_type` unset. No release has this.

**Found by.** The outside check of e21f217d, on the clients (model-run).

**Cause.** The call took its info as an input only.

**Fix.** It sets that key.

**Test.** `an_unguided_split_names_its_resource` in `tests/jobs/mpi/test_mpi4_calls.py`.

**Cost.** None.

Reproducers: unguided-split-does-not-name-its-resource
