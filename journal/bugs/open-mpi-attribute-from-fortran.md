# Four wrong answers through Open MPI's interface

**Showed.** C got an attribute that Fortran had set as the number itself, not as a pointer to it, and crashed. `MPI_Get_address` of
the address 1 gave -1. `OMPI_COMM_TYPE_HOST` gave no communicator, and `OMPI_COMM_TYPE_HWTHREAD` the whole node. After an error handler
had left by `longjmp`, a request that the call had freed still had its handle.

**Found by.** The review of b32fbab.

**Cause.** That layer did not mark keys as Fortran's, as our own Fortran library does. It took every address 1 for `MPI_IN_PLACE`, and passed
on split types that it did not know. It converts arguments back in destructors, which a `longjmp` skips.

**Fix.** Keys are marked, and a location is not a buffer. Each of Open MPI's split types gives a communicator: the node, the whole, or,
for a part of a node, the rank alone. A handler runs only after the call has converted its arguments back (`open_mpi/pending_handler.hpp`).

**Test.** `test_attributes_addresses_split_types_and_handlers_are_as_in_open_mpi` in tests/jobs/binaries/test_open_mpi_binaries.py.

**Cost.** None.

Reproducers: open-mpi-attribute-from-fortran
