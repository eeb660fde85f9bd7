# A run with a large scratch file was saved, and could never be restored

**Showed.** A rank of 3 MiB with an unlinked file of 300 was refused by a node of 256 MiB: "the ranks that it is to run need 302 MiB".

**Found by.** A model, testing as a user would.

**Cause.** The memory that a restore needs was taken to be the image's unpacked size.

**Fix.** A process counts what a restore will fill: its saved pages, and its nameless files that are in memory. A worker adds only the pages that it alone has. A refusal goes by the images that have arrived, and not by their mean.

**Test.** `test_a_scratch_file_that_is_larger_than_the_memory_is_restored` in `tests/jobs/protected_jobs/test_protect_room.py`.

**Cost.** None.
