# A rollback blamed somebody else for a file whose inode another node had just freed

**Showed.** `test_random_operations_that_are_killed_anywhere` failed once on a loaded machine, with "somebody else has changed 1/d/e", though the test has no outsider.

**Cause.** A call gets its time before it runs. If its tracer then waits for a core, another node can record and finish the removal of a new file, and the waiting call takes that inode:

| Time | Node | Record | Inode |
|--:|---|---|--:|
| 3 | 0 | `output` is created | 13 |
| 4 | 1 | `scratch` is removed | 13 |
| 5 | 0 | `latest` is linked | 13 |

`Lineage` remembered only the last file that it had seen with each number. So it took `latest` for a link to an older file that it did not know, and a cut by the name `output` for somebody else's.

**What did not find it.**

| Guess | Search | Result |
|---|---|---|
| A kill in some call | 1,500 rounds of four workers, each killed by a timer within a drawn step | Nothing |
| A kill between a record and its outcome | Every call on `d` in the test's 40 scripts, killed just before it ran and just after | Nothing |
| The harness leaves a child alive | By reading: the whole process group is killed, and the tracer waits until it is idle | No |

The kills were a false lead. Holding one node's tracer before each creation, while the other made and removed a file, gave the same message for the same path in the fourth script, within a second.

**Fix.** Each number leads to all files that may still have it. One that still has a name, and whose birth fits, comes before the one that was seen last. The name matters where a file system reports no births, or two fall within one tick.

**Test.** `tests/snapshot/files/test_reused_inodes.py` forces that order. The search that held the tracer then passed for 30 s on four cores.
