# The hand-over to 0.2.0 dropped `--run-id`

**Showed.** Another case resumed the old run, with status 0. The reproducer is `hand-over-drops-run-id`.

**Found by.** A second outside check of 3982b716, on the operator's tools (model-run).

**Cause.** Flags which that release lacks were left out, whatever they asked for.

**Fix.** `--run-id` and `--compare-variables all` are refused for such a run.

**Test.** `test_the_last_release_is_not_given_a_case_that_it_cannot_tell_apart` in `tests/jobs/protected_runs/test_protect_upgrades.py`.

**Cost.** None.
