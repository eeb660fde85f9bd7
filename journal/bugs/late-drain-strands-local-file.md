# A drain that got no checkpoint took the only copy of a file

**Showed.** A rank had a file on its host's own disk, and that host was drained while another rank sat in `system()` for over 30 s. The node
left, `tocsin drain` reported success, and the rollback ended the job.

**Found by.** A tester of the operator's tools.

**Cause.** A host's files were checked only at the checkpoint before its departure, and the answer counted only once that was on disk.

**Fix.** The other hosts sign the journals that they can reach as soon as a host has its turn. If no checkpoint comes, that host checks the manifest of
the last confirmed one against those signatures. The answer of a halted checkpoint counts whether or not it has reached the disk.

**Test.** `test_a_drain_that_gets_no_checkpoint_goes_by_the_files_of_the_last` in `tests/jobs/protected_runs/test_protect_own_disks.py`.

**Cost.** Such a departure waits for its tracer, for up to 10 s.

**Left.** It does not check the inputs that are open. It checks nothing if the tracer does not answer by then. [Since mended](../moving-ranks.md).

Reproducers: late-drain-strands-local-file
