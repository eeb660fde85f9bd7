# A worker that outlived its rank destroyed the only copy

**Showed.** A job kept one copy, and its ranks shared an array with forked workers. The ranks were killed just after a confirmation, and the job ended with "checkpoint 3 is lost".

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** When a rank died, the tracer released its parked relatives. They ran until the rollback killed them, and wrote to pages that the rank's keeper was holding as the checkpoint. That happened on every node, so parity could not help.

**Fix.** The tracer kills the relatives that have saved their images, and never releases them. Memory that a rank can only read is copied and not lent, since a process outside the job may write to it, as nscd does to its cache. Written pages of a private mapping of a file are still lent: they change only if the file is cut, which would damage the running program too.

**Test.** `test_no_worker_changes_a_version_that_is_only_in_its_dead_rank` in `tests/jobs/protected_jobs/test_protect_one_copy.py`.

**Cost.** With one copy, read-only memory that is not a file's is held twice during a checkpoint.

Reproducers: worker-spoils-the-only-copy
