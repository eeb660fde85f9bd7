# With no folder, a checkpoint of spinning ranks replaces the last good one

**Showed.** All ranks fell into a loop outside MPI, and were saved. Every rollback then led back to the hang.

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** Older versions are kept only in a folder.

**Tried.** Commit b1132692 kept older versions on the spill disk, and let the running job go back to one. That [caused worse bugs](crash-loop-removes-all-results.md), and was taken out.
The reproducer's kill can never be the way back: ranks that compute look the same as ones that spin, and after a kill promise 12 owes them the newest checkpoint.
Nor can the second checkpoint be refused: a job that computes for hours between MPI calls would then never be saved. So this is [a limit](../limits.md#a-checkpoint-of-a-hang-or-of-a-doomed-rank).
With a folder, `tocsin rewind` goes back, and a job with `--hang-timeout` [tries that by itself](../fallback-checkpoints.md#trying-an-older-one).

**Test.** `tests/jobs/protected_jobs/test_protect_fallbacks.py`.

Reproducers: spinning-hang-replaces-good-checkpoint
