# A drain ended a job that had a named pipe on the host's own disk

**Showed.** A rank had a control pipe open in its host's `/tmp`. `tocsin drain` reported success, and the job ended.

**Found by.** A tester of the fix for [drain-ends-job-with-local-file](drain-ends-job-with-local-file.md).

**Cause.** Only files and folders were looked for on the other hosts, but a restore opens a named pipe by its path too.

**Fix.** Those are looked for as well, and the drain is refused.

**Test.** `test_a_host_whose_ranks_hold_a_named_pipe_on_its_own_disk_is_not_drained` in `tests/jobs/protected_runs/test_protect_resuming.py`.

**Cost.** None.

Reproducers: drain-ends-job-with-local-fifo
