# Nothing was salvaged before the first flush

**Showed.** Two hosts of three were lost when checkpoint 1 was confirmed in memory, and not yet on disk. The survivor held all of it, and the next job began at the start.

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** A [salvaged](../salvage.md) version needs proof that no missing disk has a newer one. Only an older committed flush could give that.

**Fix.** A run that begins afresh leaves a folder `.tocsin-start.*`, with an empty file for each node. A job that sees all of those takes the salvaged version. One that sees only some refuses, and says how to go on. The first flush removes the folder.

**Test.** `test_a_checkpoint_is_salvaged_before_the_first_flush` and the test after it, in `tests/jobs/protected_jobs/test_protect_salvage.py`.

**Cost.** Each node makes and syncs two empty files at the start of a run. The job does not wait for that.

Reproducers: lost-majority-before-first-flush-saves-nothing
