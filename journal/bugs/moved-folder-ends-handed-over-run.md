# After a hand-over, a renamed `--checkpoint-dir` made the next fault fatal

**Showed.** The rollback found none of Tocsin's libraries, and the status was 127. The reproducer is `moved-folder-ends-handed-over-run`.

**Found by.** The outside check of 3982b716, on the operator's tools (model-run).

**Cause.** The kept copy's libraries were named by the path that they had at the start.

**Fix.** A second path to them leads through a descriptor of `mpiexec`. That alone would not do: ranks that began under it kept a dead path after their next resume (`handed-over-run-keeps-dead-library-path`).

**Test.** `test_a_run_that_was_handed_over_still_survives_a_crash` in `tests/jobs/protected_runs/test_protect_upgrades.py`.

**Cost.** None.

**Left.** A run that 0.3.0 began goes on under that release's code, which still uses the path.
