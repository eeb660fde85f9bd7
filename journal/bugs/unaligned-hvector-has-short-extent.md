# An unaligned hvector had too short an extent

**Showed.** A binary for Open MPI sent two items of an `hvector` of doubles that lie 12 bytes apart, and got other bytes than under Open MPI. The extent was 20, and not 24.

**Found by.** An independent tester of the clients and connectors.

**Cause.** MPI 3.1, section 4.1, rounds the extent of every type map up to its alignment. We rounded only a struct's, as MPICH does.

**Fix.** A process that has loaded `libmpi.so.40` rounds all.

**Test.** `test_an_unaligned_type_has_the_extent_of_the_interface_in_use` in `tests/jobs/binaries/test_open_mpi_binaries.py`.

**Cost.** None.

**Left.** Programs that are built for MPICH, or with our `mpicc`, which has the same interface, keep MPICH's extent. To round it would change the data that working programs get.

Reproducers: unaligned-hvector-has-short-extent
