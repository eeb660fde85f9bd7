# Ranks stopped sharing the offset of their 62nd inherited file

**Showed.** After a rollback, ranks overwrote each other's lines in each inherited file after the 61st. The reproducer is `62nd-inherited-file-loses-records`.

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** Two tables held 64 descriptors, and dropped the rest in silence.

**Fix.** They hold 1,024, and a job that fills them is refused by name.

**Test.** `test_ranks_go_on_sharing_the_offset_of_their_hundredth_inherited_file` in `tests/jobs/protected_processes/test_protect_workers.py`.

**Cost.** About 24 KiB more in each image, and in each exchange with the tracer.
