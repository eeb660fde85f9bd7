# A flush that could not fit filled the program's disk

**Showed.** The outputs and `--checkpoint-dir` shared a disk with room for one checkpoint. Each later flush filled it for a
moment, the program's own writes failed meanwhile, and it exited with 0 and records missing.

**Found by.** A tester of the operator's tools.

**Cause.** A flush wrote until the disk refused.

**Fix.** Before each step of 4 MiB, a node checks that the rest of its part fits with a margin: the least of 2% of the disk, 16
times the part, and 4 GiB. If not, the flush fails as on a full disk.

**Test.** `test_a_flush_that_cannot_fit_leaves_the_disk_to_the_program` in `tests/jobs/test_protect_departures.py`.

**Cost.** A flush is refused that would just have fitted, or only by compression. A quota that `statvfs` does not show is still
filled.

Reproducers: failing-flush-fills-programs-disk
