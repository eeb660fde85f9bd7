# In a large file, one rank's block landed on another's

**Showed.** Two ranks wrote 64 MiB each, 256 GiB apart, with their subarray as the etype. Every call succeeded, and the file had
one block.

**Found by.** The review of b32fbab.

**Cause.** A view scales each offset by the etype's size in the file over its size in memory. The product overflowed 64 bits.

**Fix.** The product has 128 bits.

**Test.** `test_a_large_etype_lies_far_into_a_file` in tests/jobs/mpi/test_file_io.py.

**Cost.** None.

Reproducers: large-etype-overflows-view
