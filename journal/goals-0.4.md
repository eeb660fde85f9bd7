# The goals of version 0.4, and what came of them

Each figure's method and worse runs are where it is linked. "Previous" is e21f217d on the same machines, where it ran. A range covers all runs, and a single figure is their median.

## Goodput

| | Goal | Previous | Now | |
|---|--:|--:|--:|---|
| [At the target, estimated](../docs/performance-machines.md#goodput-at-the-target-estimated), a loss each hour | 95% | 82 | 93.7 to 94.3 | **Missed** |
| A loss every 10 minutes | 87% | 50 | 82.7 to 84.6 | **Missed** |
| A loss each hour, on the slow server | 90% | 39 to 46 | 91.7 to 94.2 | Met, as an estimate |
| [Measured](../docs/performance.md#goodput), with a kill every 30 s | 88% | 70 to 75 | 79 | **Missed** |

The estimate loses its points to the 5 s of detection, to a restore of 3.7 copies, and to coding on the program's own cores. In the measured runs, 8 to 13% is work done again, which only cheaper checkpoints can shorten.

## The pool

| [32 × 512 MiB, and 12 × 2 GiB](../docs/performance.md#protection) | Goal | Previous | Now | |
|---|--:|--:|--:|---|
| The pause, in copies | 1.5; 2.3 if it packs | 3.1 to 22 | 1.0 to 1.6 | Met, but for one run of random bits |
| Until confirmed, over a copy and a send | 1.5 | 12 to 15 | 0.9 to 1.7 | Met, but **missed** for 32 ranks of random bits |
| Lost to the program | 1 | 1.3 to 7 | 0.5 to 0.9 | Met |
| A rank's kill, in copies | 2.5 | 2.2 | 3.1 to 5.4 | **Missed, and worse than before** |
| A node's loss | 1.5 | 1.8 to 4.7 | 1.5 to 2.3 | **Missed** |
| Written to disk while memory is spare | Nothing | 107 GiB | Nothing | Met |
| [LAMMPS's memory packs to](packing.md) | 0.7 | 1.03 | 0.52 | Met, by the codec alone |
| [What a checkpoint waits to move through the folder](../docs/performance.md#full-nodes), with room for 0.6; a rollback | 0.1 | All | 0.12 to 0.34; 0.16 to 0.34 | **Missed** |
| LAMMPS and GROMACS lose two of those 20 nodes | The same answer | | The same, in six runs | Met, on one machine |
| [Writing behind](write-behind.md#what-it-gains-by-itself), by itself, on a full port: the pause; lost to the program | None set | 1.9; 1.9 s without it | 0.09; 1.66 s | A small gain |
| [Kills in 100 leaps](memory-limits.md) from 30 to 85% of a cgroup | 0 | | 0 | Met. One call of `MAP_POPULATE` can still be killed |
| [Real nodes that are 60% full](scale-0.4.md), with no disk or folder | The same ratios | Refused at 55% | Refused; 55% runs | **Missed** |

A kill and a node's loss miss because a restored rank gets the small pages that it had. With huge pages they take 1.8 and 1.1.
A checkpoint writes about a tenth to the folder, but [the agent reads it all back for its checksum](measuring-real-programs.md#full-nodes) while the ranks wait.

## Files

| [Protected, over unprotected](../docs/performance.md#files) | Goal | Previous | Now | |
|---|--:|--:|--:|---|
| OpenFOAM | 1.1 | 3.5 | 1.65 | **Missed** |
| With a folder | 1.1 | 6.5 | 2.9 | **Missed** |
| A model's ordinary output | 1.03 | 1.23 | 1.22 | **Missed** |
| A model with netCDF-4 | 1.05 | 2.0 to 2.7 | 2.0 to 2.5 | **Missed** |
| One with ADIOS2; with a folder | 1.05 | | 1.43 to 1.75; 1.65 to 1.77 | **Missed** |
| OpenFOAM's calls to a real NFS server; with a folder | 1.5 | | 5.1 to 5.2; 5.8 to 5.9 | **Missed** |
| Those of a model's ordinary output | 1.5 | | 5.7 to 6.5; 8.6 to 9.5 | **Missed** |

[One thread still serves a node's calls by path](new-files.md#what-stands-in-the-way), and the one record for a new folder was taken back, since it gave a wrong answer.
ADIOS2's ranks [stop about three times for each write](measuring-real-programs.md#adios2). On NFS, most of the added calls [ask for attributes or write](measuring-real-programs.md#calls-to-an-nfs-server).

## Scale and MPI

| | Goal | Previous | Now | |
|---|--:|--:|--:|---|
| [A rank's memory for the fabric](fabric-queue-size.md), at 38,400 ranks over 64 | 1.1 | Fails | 1.0 | Met on soft-RoCE. A checkpoint still closes the endpoint |
| [Processor time for each rank](measuring-0.4.md): a checkpoint; a rollback | 5; 12 ms | 14.6; 26.8 | At 512 nodes, 13.9; 26.8 | **Missed** |
| [Fixed costs](../docs/performance-machines.md#growing-the-job), from 30 to 300 machines | Flat | Double | Double | **Missed** |
| [A crash to the last survivor](../docs/performance-machines.md#a-crash-against-the-floor), in floods | 2 | 6 to 8 | 6 to 8 | **Missed** |
| [Times as fast as Open MPI 5](../docs/performance.md#after-a-crash): last survivor; first allreduce | 6; 20 | 2.8; 14 | 3.2; 15 | **Missed** |
| [The sweep](../docs/performance.md#with-no-faults), on 1 and 8 nodes: mean | 0.6 | 0.81; 0.86 | 0.63; 0.80 | **Missed** |
| Its worst case | 1.25 | 49; 5.6 | 3.6; 2.5 | **Missed** |
| [Three real programs on 8 nodes](../docs/performance.md#with-no-faults), over their own MPI: LAMMPS; GROMACS; OpenFOAM | 0.9 | | 0.94; 0.93; 0.86 | **Missed**, but for OpenFOAM |

Most of what LAMMPS and GROMACS still spend outside their own code is [in the library, where ranks wait](measuring-real-programs.md#against-their-own-mpi).

## Racks, a lab's run, and the release

| | Goal | Now | |
|---|---|---|---|
| [An hour of faults](racks.md#an-hour-of-faults) on 20 hosts, in each kind of folder | The right files | Right, after 66, 63 and 48 minutes | Met, but one run was short |
| A rack's loss, over a host's | 1.5 | 0.9 | Met |
| Work lost to a notice | None | None | Met |
| From enough hosts answering to the run going on | 30 s | 23 to 24 s at the median, and 45 at worst | **Missed** at worst |
| [OpenFOAM under Slurm](job-steps.md), through requeues, a lost node and a new library | The same archive | The same 1,896 files | Met |
| Known losses and wrong answers | None | [Two and one](../README.md#known-issues) | **Missed** |
| The gate | 15 minutes, and ten passes in a row | 13.5 minutes on an idle machine. Beside other work it failed more often than not: for bugs, and for tests that ran out of time | **Missed** |
| The campaign | Whole, and passing | Never whole. Seven of its searches in emulated machines ran out of time under load | **Missed** |
| The manual | 42,000 words | 41,500 | Met |
| New source | Under 11,000 lines | About 17,000 | **Missed** |
