# A Fortran rank that had moved read on in another host's file

**Showed.** After its node's death, a rank whose input was open for reading and writing, as Fortran has it by default, read on in
the new host's file of that name. The job exited with 0.

**Found by.** A tester of the fix for [moved-rank-reads-namesake](moved-rank-reads-namesake.md).

**Cause.** Only files that were open for reading alone were sampled.

**Fix.** All that can be read are.

**Test.** `test_a_rank_that_has_moved_does_not_read_on_in_a_namesake` in `tests/jobs/protected_runs/test_protect_resuming.py`.

**Cost.** Eight reads of 1 KiB for each such file at a checkpoint.

Reproducers: fortran-rank-reads-namesake
