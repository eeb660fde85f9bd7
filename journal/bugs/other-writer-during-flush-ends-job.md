# Another program that filled the disk ended a job of recovery.h

**Showed.** The checkpoint disk was full for 0.3 s during a flush, and the job stopped with "its output may be short".

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** The store asked for the free room once, before it wrote, and took any later refusal for [a hidden quota](flush-reaches-hidden-quota.md).

**Fix.** It asks again after a refusal. If the disk then shows no room for the flush, only the flush fails.

**Test.** `test_a_disk_that_shows_itself_full_fails_only_the_flush` in `tests/jobs/checkpoints/test_hidden_quotas.py`.

**Cost.** Such a job again meets a full disk as an unprotected program does, and must check its own writes.

Reproducers: other-writer-during-flush-ends-job
