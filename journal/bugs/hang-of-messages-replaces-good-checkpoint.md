# Checkpoints of an endless loop of messages replaced the last good one

**Showed.** A solver never converged. A few checkpoints later, `tocsin rewind` reached only versions that hung too.

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** Any MPI operation counted as progress, and only versions that might lack progress had a fallback.

**Fix.** Two older versions are [kept for their age](../fallback-checkpoints.md#versions-that-are-kept-for-their-age). In a folder their distance doubles, so the older is from the first half of the run.

**Test.** `test_a_checkpoint_from_before_an_endless_loop_of_messages_outlasts_a_resume` in `tests/jobs/protected_jobs/test_protect_aged_versions.py`.

**Cost.** Up to two more versions in a folder that has ample room.

**Left.** No runtime can tell such a loop from work. One that lasts longer than the older version's age still passes, and a job that overwrites much keeps no version for long.

Reproducers: hang-of-messages-replaces-good-checkpoint
