# Shared memory with a name was taken for private

**Showed.** It was not seen in a job. A receive buffer in such memory would stay registered with the card, though another process can take its pages away with no event here.

**Found by.** The outside check of 3982b716, on the connectors (model-run), by reading.

**Cause.** A mapping with no path counted as private. Since Linux 6.2, shared memory that the program has named shows as `[anon_shmem:NAME]`.

**Fix.** The mapping must also have the permission `p`.

**Test.** `tests/transport/fabric/own_mappings_test.cpp`.

**Cost.** None.
