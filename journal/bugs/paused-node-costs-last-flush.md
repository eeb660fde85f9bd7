# A paused node cost a job its last flush

**Showed.** A job got SIGTERM while one node was paused, and dropped the version that was confirmed in memory.

**Found by.** The outside check of b1132692, on the store (model-run).

**Cause.** The last flush gave up after 30 s, and a frozen node is evicted only after `--stall-timeout`.

**Fix.** It waits 10 s longer than that.

**Test.** `test_the_last_flush_outlasts_a_frozen_node` in `tests/jobs/checkpoints/test_last_flush.py`.

**Cost.** A flush that cannot end holds a job up for 40 s, in place of 30.

Reproducers: paused-node-costs-last-flush
