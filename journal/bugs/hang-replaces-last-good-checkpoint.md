# Checkpoints of a deadlock replaced the last good one

**Showed.** A job deadlocked by chance. Its checkpoints went on, so every resume hung too, and the whole run was lost. Nor did `--progress-warning` ever speak.

**Cause.** Nothing asked whether the job was getting on. And each checkpoint restarted a rank's wait, and emptied its channel, which the agent took for an MPI call.

**Fix.** The vote that opens a checkpoint has a flag, "all my processes sleep in MPI". If it holds on every host, the try is repeated until one of them has got on (`agent/protect/deadlock_check.hpp`).
A rank sets one word on the board when it goes to sleep. Processor time tells of a thread that computes beside the one that sleeps. Checkpoints no longer count as progress for the warning.

| Rejected | Because |
|---|---|
| Skipping a checkpoint if nothing has moved since the last | The first one after the deadlock has progress behind it, and is the one that does the harm |
| The record of long waits, which the board already had | It begins after 500 ms. At an interval of 10 s, one deadlock in twenty would still be saved |
| Skipping while any rank stays outside MPI, as the warning counts idleness | A master that waits while its workers compute for hours would never be saved |

**Open.** A rank that loops outside MPI, or polls with `MPI_Test`, cannot be told from one that works. Nor can a deadlock of some ranks while others still run ([test](../../tests/known_bugs/store/polling-hang-replaces-last-good-checkpoint)).

Counting a rank whose tests all fail as blocked would be a guess: a master that computes between its `MPI_Iprobe`s looks the same, and would never be saved. It could be proved only by the share of the
rank's processor time that is spent inside those calls, which nothing measures, and a plain busy loop would still pass.

The rule that covers them all is to keep, not to detect: while no MPI data has moved since a version was taken, the one before it stays on disk. That is not built. It needs:

- a flag in the "ready" vote, that no process has ended a wait since the last checkpoint, and that some process waits;
- a watermark for the version to keep, which `Flusher::advance` and `Watermarks::is_left_over` heed, and a file in its folder, so that the next run keeps it too;
- the removal of an older flush only once the job has been seen to get on after the newer, since the first checkpoint of a hang has progress behind it;
- `forget_before` held at that version, so that the undo records reach back to it;
- a way for the user to choose it.

**Test.** `tests/jobs/protected_jobs/test_protect_hangs.py`.

Reproducers: hang-replaces-last-good-checkpoint, protect-hides-progress-warning
