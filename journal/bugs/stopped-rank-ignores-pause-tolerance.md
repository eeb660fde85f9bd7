# A stopped rank was killed within `--pause-tolerance`

**Showed.** With `--pause-tolerance 60s`, a rank that had been stopped was killed after 30 s. Stopping its whole node for as long did no harm.

**Found by.** A tester of the operator's tools.

**Cause.** A frozen node got the longer of that and `--stall-timeout`, and a rank only the second.

**Fix.** `--stall-timeout` is raised to `--pause-tolerance`, for all its uses (`launch/options.cpp`).

**Test.** `test_a_rank_may_stay_stopped_for_the_pause_tolerance`, in `tests/jobs/launching/test_job_end.py`.

**Cost.** A `--stall-timeout` below 3 s needs a lower `--pause-tolerance` too.

Reproducers: stopped-rank-ignores-pause-tolerance
