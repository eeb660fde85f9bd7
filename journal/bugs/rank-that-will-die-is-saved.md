# A rank that has resolved to die is saved over the good checkpoint

**Showed.** A rank noted SIGUSR1, and died of it at the end of its step. A checkpoint fell in between, every rollback died again, and the job ended.

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** Nothing tells such a rank from a healthy one, and memory holds one version.

**Tried.** Commit b1132692 kept older versions on the spill disk, and let the running job go back to one. That [caused worse bugs](crash-loop-removes-all-results.md), and was taken out.

**Fix.** With a folder, the job [goes back to an older version by itself](../fallback-checkpoints.md#trying-an-older-one). Without one, this is [a limit](../limits.md#a-checkpoint-of-a-hang-or-of-a-doomed-rank).

**Test.** `tests/jobs/protected_jobs/test_protect_fallbacks.py`.

These rules were weighed for a job without a folder. None was built:

| Rule | Against it |
|---|---|
| Treat SIGUSR1 [as SIGTERM is treated](deferred-death-is-saved.md) | Most programs that catch it live on. Each would be killed, and lose what it did on the signal |
| Put checkpoints off for `--stall-timeout` after the signal | A longer step is still saved, as the reproducer's is. A drain that follows a scheduler's warning signal would lose work |
| Refuse `tocsin checkpoint` for that time | The reproducer would hold, but an ordinary job would meet a new refusal |
| After a rollback, drop the signal that the rank sends itself | The program has tidied up by then, and would run on past its end |
| Go back to the start | It needs undo records for the whole run, and removes finished results |

Reproducers: rank-that-will-die-is-saved
