# A module for Open MPI changed the program's extents

**Showed.** One rank opened a plugin that was linked with Open MPI. Its own unaligned `hvector` then had an extent of 24 and not 17, and it sent other bytes, with status 0.

**Found by** a model, testing as a user would.

**Cause.** [An earlier fix](unaligned-hvector-has-short-extent.md) switched the rounding for the whole process, as that interface was loaded.

**Fix.** The interface switches it for its own thread, around each constructor. The type remembers it, for the layouts of file views.

**Test.** `test_a_module_for_open_mpi_leaves_the_programs_extents_alone`.

**Cost.** None.
