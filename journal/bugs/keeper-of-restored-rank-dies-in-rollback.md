# A second rollback killed the keepers, and lost the only copy

**Showed.** A job with one copy survived kills of its ranks during a checkpoint once, and lost the checkpoint the second time.

**Found by.** A later run of worker-spoils-the-only-copy, which had held before.

**Cause.** A restored process's filter had begun to stop `setsid` for the tracer. A keeper is not traced, so its call failed, and it stayed in the process group that a rollback kills.

**Fix.** The keeper's call carries the mark that the filter lets pass.

**Test.** `test_the_keepers_of_restored_ranks_outlive_a_rollback_too` in `tests/jobs/protected_jobs/test_protect_one_copy.py`.

**Cost.** None.
