# A job on one node that only read a checkpoint destroyed its parity

**Showed.** Five nodes had confirmed a version. A job on one node restored it, and saved nothing. One bad byte then lost it. And on a disk with no room for a second version, `tocsin_wait` failed for the one that had just been restored.

**Found by.** A second outside check (model-run).

**Cause.** Since [the shortcut of a resume was taken out](../delta-flushes.md#why-it-was-taken-out), every resumed job wrote its version again, in its own layout, and removed the old files.

**Fix.** If every node sees all the parts, and there are at least three or as many as it has nodes, the job reads them back with their parity. If every byte is right, it confirms them as they are.

**Test.** `test_a_job_that_only_reads_a_version_adds_to_its_copies_and_takes_none_away` in `tests/jobs/checkpoints/test_flushing_again.py`, and the first test in `tests/jobs/protected_runs/test_protect_flushes.py`.

**Cost.** Such a resume reads its version a second time while the program runs, in place of writing it.

Reproducers: reader-on-one-node-strips-checkpoints-parity, resume-on-full-disk-denies-its-checkpoint
