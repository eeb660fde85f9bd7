# `--hosts` stopped the first of two jobs that answered

**Showed.** Of two jobs with one key and a host in common, the wrong one was stopped. The reproducer is `stop-by-hosts-stops-another-job`.

**Found by.** A second outside check of 3982b716, on the operator's tools (model-run).

**Cause.** The first answer was taken.

**Fix.** All given hosts are asked. If several jobs answer, `--job` has to choose.

**Test.** `test_of_two_jobs_with_one_key_and_a_host_in_common_neither_is_guessed` in `tests/jobs/protected_runs/test_protect_slurm_identity.py`.

**Cost.** A silent host delays the command by its `--timeout`.
