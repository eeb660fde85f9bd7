# `--run-id` cancelled an earlier `--compare-variables`

**Showed.** A run with another value of a variable resumed the old case. The reproducer is `run-id-cancels-compare-variables`.

**Found by.** A second outside check of 3982b716, on the operator's tools (model-run).

**Cause.** `--run-id` assigned the setting, where it should only give its default.

**Fix.** A given `--compare-variables` prevails in either order. `protect.sbatch`, which leaned on the order, chooses `none` itself for a named run.

**Test.** `test_a_named_run_is_still_held_to_what_it_asks_for` in `tests/jobs/protected_runs/test_protect_given_inputs.py`.

**Cost.** A copy of the older script compares the `old` variables of a named run, until `--compare-variables none` is added.
