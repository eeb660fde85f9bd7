# A stop forgot that output was lost

**Showed.** After a broken ssh login, the statuses were 85 and 0, and lines were missing. The reproducer is `stop-forgets-that-output-was-lost`.

**Found by.** A second outside check of 3982b716, on the operator's tools (model-run).

**Cause.** Only a success was turned into a failure.

**Fix.** The launcher leaves `.tocsin-lost-output` in the checkpoint folder, and the job that finishes the run gives 1. If it cannot leave that, the stop gives 1. A stop by a signal to the launcher still does not look for gaps, since that signal may have ended the logins.

**Test.** `test_output_that_was_lost_before_a_stop_fails_the_runs_end` in `tests/jobs/protected_runs/test_protect_slurm_identity.py`.

**Cost.** None.
