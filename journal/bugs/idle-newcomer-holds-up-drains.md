# A newcomer with no ranks took 30 s or more to drain

**Showed.** It waited "for a safe checkpoint" while many were confirmed, and other drains waited behind it.

**Found by.** The outside check of 3982b716, on hosts (model-run).

**Cause.** Only a host's own `Checkpointer` asked for that checkpoint, and a newcomer has none until the next rollback.

**Fix.** Such a host asks for the version after the newest that its store knows, and waits for the store to confirm it.

**Test.** `test_a_newcomer_that_is_still_a_spare_leaves_at_the_next_checkpoint`, in `tests/jobs/protected_runs/test_protect_moves.py`.

**Cost.** None.

Reproducers: idle-newcomer-holds-up-drains
