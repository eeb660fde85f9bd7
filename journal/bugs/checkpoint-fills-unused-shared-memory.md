# A checkpoint allocated shared memory that the program had only reserved

**Showed.** A rank with an untouched shared mapping of 1 GiB grew by that much at its first checkpoint. The reproducer is `checkpoint-fills-unused-shared-memory`.

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** The save read every page, and reading a hole of shared memory allocates it.

**Fix.** `mincore` finds the holes of anonymous shared memory and of a closed memfd, and the image leaves them out.

**Test.** `test_shared_memory_that_is_only_reserved_takes_no_room` in `tests/jobs/protected_processes/test_protect_workers.py`.

**Cost.** One more call for each 8 MiB.

**Left.** `mincore` cannot tell a hole from a page in swap, so a host with swap still saves every page. So do MPI windows, and removed files on a disk that are open. An open memfd keeps its holes by `SEEK_DATA`.
