# A second check of 3982b716, and checks of its first fixes

Those who checked had written none of the code, and the verdicts are model-labelled. Jobs ran as an ordinary user, on one busy machine and in emulated guests.
Each find has a page in [bugs](../bugs), or is among the [known issues](../../README.md#known-issues).

## The release

| Part | Finds | What held |
|---|--:|---|
| Core | 3 | 72 jobs with delayed, reordered and repeated packets. 150 jobs on all four tiers, with 7,110 restores and 1,250 rollbacks, restored no blended or stale version. 48 jobs checked every byte of collectives and windows |
| Clients and files | 13 | About 6,500 random cases of MPI calls. One call of MPI-IO with 2.24 GB. OpenFOAM, GROMACS and NWChem under kills and pauses. Random file calls on NFS with a frozen server or client |
| The operator's tools | 22 | 51 random histories of stops, drains, joins, rewinds and backups. Slurm's arrays, heterogeneous jobs and suspension |

Four of the 150 jobs had a tight `--checkpoint-memory`, and ended or were refused a drain. The two new checkers of the core were never made to fail on purpose.
Not reached: a real `memory.max`, quotas, large busy ranks, thousands of revokes in one job, Btrfs, `psm3`, the rest of mpi4py's suite, and real PBS, LSF or Grid Engine.

## The fixes

Each group of fixes had at most half an hour.

| Fixes | Finds | Of those, new since the release |
|---|--:|--:|
| The store and MPI calls | 6 | 6 |
| Processes, the launcher and inputs | 13 | 9 |
| Files, pools and room | 9 | 7 |
| Hosts' own disks, and backups | 7 | 7 |

Most of the new ones were of two kinds. A check that had been widened refused an ordinary job. Or a restore took for the job's what was only likely to be.
The fixes of these finds have had no such check, and nor have the later ones on waits and callbacks in MPI, sparse files, epoll sets and `recovery.h`.
