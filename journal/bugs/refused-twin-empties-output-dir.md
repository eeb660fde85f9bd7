# A job that was started twice emptied its own output

**Showed** A job that uses `recovery.h` was started again by mistake. That run was refused, but had truncated the copies in `--output-dir`. The first exited with 0, and its early lines were zeros.

**Found by.** A tester of the operator's tools.

**Cause** Without `--checkpoint-dir`, the copies were opened with `O_TRUNC`, before anything could know of the other job.

**Fix** Each node keeps a shared `flock` on its copies, and empties only one that nobody has locked. All append, so neither job writes over the other.

**Test** `test_a_job_empties_an_old_copy_but_not_that_of_a_job_that_runs` in `tests/jobs/launching/test_lost_output.py`.

**Cost** A job that starts while a node of an earlier one is still there, if only frozen, adds to that node's copy.

**Left** A file system whose locks do not reach from one host to the other needed [more](refused-twin-empties-output-on-other-host.md). A `recovery.h` job that is run again after its end still empties its copies, as `>` would.

Reproducers: refused-twin-empties-output-dir
