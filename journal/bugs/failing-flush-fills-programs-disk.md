# A flush that could not fit filled the program's disk

**Showed.** The outputs and `--checkpoint-dir` shared a disk with room for one checkpoint. Each later flush filled it for a
moment, the program's own writes failed meanwhile, and it exited with 0 and records missing.

**Found by.** A tester of the operator's tools.

**Cause.** A flush wrote until the disk refused.

**Fix.** Before each step of 4 MiB, a node checks that the rest of its part fits with a margin: the least of 2% of the disk, 16
times the part, and two steps for each node and two more. If not, the flush fails as on a full disk. The last of these was at
first 4 GiB, and another tester found that a small job could then not be saved on a large disk that was nearly full.

**Test.** `test_a_flush_that_cannot_fit_leaves_the_disk_to_the_program` and
`test_a_flush_that_fits_is_made_on_a_disk_that_is_nearly_full` in `tests/jobs/protected_jobs/test_protect_departures.py`.

**Cost.** A flush is refused that would just have fitted, or only by compression.

**Then.** [Several nodes could still fill a disk together](flushes-of-several-nodes-fill-disk.md).

Reproducers: failing-flush-fills-programs-disk, flush-that-fits-is-refused
