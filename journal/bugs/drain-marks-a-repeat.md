# A drain now and then said that output was repeated

**Showed.** After a drain, the job printed the line that marks a rollback, though no output was repeated. `test_of_three_drains_at_once_on_three_nodes_one_is_refused` then failed.

**Found by.** A run of the tests in which each turn of an agent's loop was held up by as much as 40 ms, one time in 25.

**Cause.** A host took its ranks to have stayed parked only once it had heard that their checkpoint was confirmed. The host that leaves may hear that first, and its eviction then overtakes the news.

**Fix.** A host notes the version when it saves its ranks, and forgets it when they go on, or when a refusal may have let other hosts' ranks go on.

**Test.** That test, unchanged. With those delays it failed 7 times in 40 before the fix, and never in 150 after it. No test forces this order without them.

**Cost.** None.

Reproducers: the test.
