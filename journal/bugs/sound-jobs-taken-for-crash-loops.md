# Jobs that could go on were taken for crash loops

**Showed.** Three kinds of job were ended.

| The job | Cause | Fix |
|---|---|---|
| Under `--protect`, five spawned processes of one node crashed at once | They share a count, and each added to it | One count for each rollback |
| It kept its own checkpoints, and one rank crashed at a steady rate | It looked like a crash before the first `tocsin_restore` | `tocsin_start` looks for a call of that function in the loaded code. Without one, the limit is 400 |
| Kills from outside prevented checkpoints for a minute | They looked like a lack of memory | That comes at one count of collectives. Other kills are borne for ten minutes |

**Found by** reading [the fix for endless retries](spawned-crash-rolls-back-for-ever.md), after an independent check had reported regressions in it.

**Test.** `test_a_program_that_keeps_its_own_checkpoints_may_crash_at_a_steady_rate` in `tests/jobs/faults/test_crash_loops.py`;
`SpawnedProcessesThatCrashTogetherCountOnce` and `KillsThatStrikeAtAnyPointAreToleratedForLonger` in `tests/agent/job/crashing_nodes_test.cpp`.

**Cost.** A true crash loop of the last two kinds takes longer to end. `tocsin_start` reads the relocations of the loaded objects, up to the first that calls `tocsin_restore`.
Progress in a program's own files still cannot be seen, so 400 deaths of one rank at one count end it.
