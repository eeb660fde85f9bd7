# Under aprun or bare PMIx, rank 0 ran as a job of one

**Showed.** Such a launcher gives a rank but no size. The other copies were refused, and the first ran alone, with status 0. The reproducer is `first-rank-of-other-launcher-runs-alone`.

**Found by.** The outside check of 3982b716, on the operator's tools (model-run).

**Cause.** A rank of 0 counted as proof of being alone.

**Fix.** A process that another launcher has started runs alone only if that says that the size is 1.

**Test.** `test_the_ranks_of_another_launcher_do_not_run_as_jobs_of_one` in `tests/jobs/launching/test_launcher_variables.py`.

**Cost.** `aprun -n 1 ./tool` needs `env -u ALPS_APP_PE`, as the message says.
