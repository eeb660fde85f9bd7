# A restore needed twice the memory of an MPI window

**Showed.** With a window of 220 MiB in a cgroup of 400, the kernel killed rank 0 in 7 rollbacks of 7.

**Found by.** A model, testing as a user would.

**Cause.** The window was restored as private memory, and copied whole into the shared file before any of it was freed.

**Fix.** The restore moves it 4 MiB at a time. A window of 400 MiB now takes 423 at the peak, in place of 814.

**Test.** `tests/jobs/in_guests/test_protect_kinds_of_memory.py`.

**Cost.** None.
