# Looking for bugs in the release candidate

All finds are by models, testing as users would, and all counts are model-labelled. Each find has a page in [bugs](bugs), or is a known issue.

## What each set of testers found

| Testers | Lost data | Wrong answer | Other |
|---|--:|--:|--:|
| Of 2543c105, for about 45 minutes each: the core, with [a check of records](checks/records-of-2543c105.md) | 2 | 2 | 3 |
| … MPI's files, the other interfaces and NFS | 4 | 3 | 3 |
| … stored runs and the operator's tools | 4 | 8 | 5 |
| Of the first fixes, for 20 to 35 minutes each: leases and MPI | | 2 | 2 |
| … hosts and notices | 5 | | 3 |
| … checkpoints and steps | 2 | | 6 |

Nine of those last 20 were caused by the fixes. **Nobody has yet tried to break the fixes to inputs, inherited descriptors, moved runs, Slurm and `tocsin await`, or the fixes of these last finds.**

## The campaign

It has not run whole. `simulations`, `libfabric` and `fuzz` passed, on four cores, while the fixes were still coming in. The other seven stages did not run.

| Earlier failure | Now |
|---|---|
| The fuzzer `status_server` | Its harness was wrong. The input that failed passes |
| `DoesNotExcuseALinkThatStaysStuck`, seed 3228878064 | [Fixed](bugs/stuck-link-under-light-loss-stays-long.md) |
| The outsider's seeds 40 and 426 | Fixed, and all 500 seeds pass |
| `test_the_newest_checkpoint_is_always_resumed` on the old kernel | It passed once. The failure was never reproduced, so its cause is a guess |
| A host that loses power just after its notice | Probably cured by the table of hosts. That test was not run again |
| `test_a_stopped_rank_is_shown_and_stays_stopped` on the old kernel | [Fixed](bugs/stack-of-stopped-rank-is-cut-short.md) |

## Open by reading, with no test yet

- A machine whose clock stops, as in a suspend to memory, wakes with the rest of its lease.
- If the newest flush loses both of its records, an older one is restored in silence.
- An edit that the job saw only through the size that `stat` gives keeps no earlier result.
- `tocsin await --job` or `--finished`, begun after the run's end, takes any file that changed during the run for the run's. A file that the run wrote and another program goes on writing is released too.
- A script with `mpiexec & wait` and a trap reaches its later lines after a requeue.
- A resume checks nobody's memory, and `RoomForRanks::check_wait` can give 85 without asking whose disks hold the checkpoint.
- After a move, notes of carried files keep their old paths. A file that is first missed under `--same-files` or `--protect-ignore` gets no note.
- A failed step keeps no copy of its files in `$TMPDIR`.
- On one node, an `MPI_Allgatherv` with room to spare at only one rank now fails. It was seen once, and succeeded before.

## Older suspicions

The rows are those of a list that was drawn up at 2543c105, from the known issues, the manual's limits and this journal.

| Verdict | Rows |
|---|---|
| Fixed | B2, B4, C2, C3, C6, D6, F14, H4, I1, I14, I21, I27 |
| Fixed in part | A1, B3, C1, F18, F21, F37, H5, I2, I4, I25, I39, I48 |
| Only a warning can be had | F35 |
| Impossible, with [a proof](limits.md) | B1's new result |
| Not a bug | F13, I3 |
| Confirmed, and a known issue | H3 |
| No time | All the others |
