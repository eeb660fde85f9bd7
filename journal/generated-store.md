# Generated histories of the store

**Problem.** Only 1 of the first test's 6 seeds failed on 0.3.0. Its program changed its memory all the time, and it had no full disk, join, drain, rewind or `recovery.h`.

**Choice.** In `tests/jobs/protected_runs/test_protect_generated_store.py`, the seed's number picks the interface, the folders and the memory, so twelve seeds cover every shape.
To resume a copy of the disks at each confirmation was rejected: under `--protect` that takes the run's own files back. Each seed has four short jobs instead.

| Code | Seeds | Failed |
|---|---|---|
| 0.3.0 | 1 to 12 | 9. Two lost a checkpoint, two could not resume for lack of room, and five missed a flush for 12 s |
| b1132692 | 1000 to 1035 | 1, by a race in the test's own filling of the disk |
| cc7cf791 | 1 to 12, and 2000 to 2029 | None |

The test became stricter after the first two rows. It has no silent node, no lost majority and no real limit on memory.
