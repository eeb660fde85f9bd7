# A stopped rank passed for a hang

**Showed.** One rank was stopped for 8 s, well within `--stall-timeout`, and `--hang-timeout 5s` ended the job with 124.

**Found by.** The outside check of a61e0e5b, on the core (model-run).

**Cause.** `HangWatch` counted the time for which a rank was stopped.

**Fix.** A node with a stopped process does not report a hang. That process has `--stall-timeout` instead.

**Test.** `test_a_stopped_rank_has_the_stall_timeout` in `tests/jobs/protected_jobs/test_protect_hang_timeout.py`.

**Cost.** A few reads of `/proc` for each rank, while a node's ranks stand still.

**Left.** A rank that a debugger holds still counts as hung.

Reproducers: paused-rank-passes-for-a-hang
