# A first rank that prepared slowly was taken for a stalled one

**Showed.** A wrapper that staged its files slowly, a rank that shared its core with a dozen others, and a rank 0 that waited for its input
each ended a healthy job with 127, once `--outage-timeout` had passed before `MPI_Init`.

**Found by** reading [the fix that bounded this wait](first-rank-stall-is-silent.md), after an independent check had reported regressions in it.

**Cause.** A start counted as work only if its processes used a tenth of a core.

**Fix.** A first start is stalled only if none of its processes has run at all, and it is not rank 0 with more input to come. Later starts are judged as before,
since the first has shown how long they should take.

**Test.** `test_a_first_rank_may_prepare_in_many_short_steps` and the test after it, in `tests/jobs/faults/test_long_waits.py`.

**Cost.** A first rank that polls for what never comes is named after 10 s, and then waited for, as any program that loops is.
