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

A rank that loops outside MPI, or polls with `MPI_Test`, cannot be told from one that works. Nor can a deadlock of some ranks while others still run. Such a job is saved, and [an older version is kept too](../fallback-checkpoints.md).

**Test.** `tests/jobs/protected_jobs/test_protect_hangs.py`.

Reproducers: polling-hang-replaces-last-good-checkpoint, hang-replaces-last-good-checkpoint, protect-hides-progress-warning
