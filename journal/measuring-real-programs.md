# Measuring real programs

[Version 0.4](goals-0.4.md) left goals without figures. These runs are of 19209c8c, on idle virtual machines like [those before](measuring-0.4.md). The hypervisor withheld under 0.1% of the processors' time.
No run gave a wrong answer, and no job failed.

## Against their own MPI

`bench/applications.py build PROGRAM --profile`: Debian 12's binaries, on 32 ranks of 8 local nodes. Open MPI 4.1.4 has a daemon for each node, shared memory within it, and TCP between. Tocsin has its default settings, with checksums.
The sizes were chosen before any run. Only the lengths were cut afterwards, to fit the time.

| Seconds, of the whole command | Open MPI | Open MPI, bound to cores | Tocsin | The answer, in every run |
|---|---|---|---|---|
| LAMMPS: a melt of 256,000 atoms, 1,500 steps | 12.36, 12.27, 11.86 | 12.46, 11.71, 11.66 | 11.71, 10.76, 10.91 | -4.747536349496599 |
| GROMACS: 81,000 atoms of water with PME, 2,000 steps | 13.67, 13.72, 13.92 | 13.72, 13.92, 13.77 | 12.82, 12.73, 12.87 | -1.04751e6 |
| OpenFOAM: `icoFoam` on 512,000 cells, 25 steps | 12.11, 11.81, 12.31 | 12.11, 12.32, 12.07 | 10.11, 10.12, 10.41 | 0.0816623 |

The answers are the last potential energy, the mean total energy, and the last mean Courant number. Without checksums GROMACS took 12.77, 13.27 and 12.77, so they cost it nothing that shows.
A first try of LAMMPS with 3,000 steps ran out of time when it had printed only Open MPI's 23.44, 22.85 and 22.59.

| Core-seconds, by `perf`, in one more run: the program, MPI's libraries, the kernel | Open MPI, bound | Tocsin |
|---|---|---|
| LAMMPS | 273, 9, 80 | 269, 44, 30 |
| GROMACS | 256, 14, 154 | 265, 78, 55 |
| OpenFOAM | 184, 18, 166 | 191, 75, 62 |

Open MPI waits by polling in the kernel, and Tocsin in the library. LAMMPS's own code is three quarters of Open MPI's run, and GROMACS's three fifths. So 0.9 needs another fifth and another tenth off what Tocsin spends outside it.
Some of that is waiting for a slower rank, which no library can shorten. The profile does not tell how much.

## ADIOS2

`bench/writers/compare.py build adios2 --count`, with conda-forge's 2.10.2 for MPICH on its default settings. The model is `tiles.c`, at the rate of output that it has with netCDF-4, since that package has no model of its own.
All runs left the same 165 files, apart from ADIOS2's record of its timings.

| | Seconds | Stops | `statx` | Syncs | All the tracer's calls |
|---|---|--:|--:|--:|--:|
| Unprotected | 6.37, 6.61, 7.75 | | | | |
| `--protect` | 9.11, 11.58, 11.55 | 30,541 | 164,727 | 0 | 521,570 |
| With a folder | 10.52, 11.71, 13.72 | 33,047 | 179,396 | 1,281 | 576,520 |

The cost is stops, and not syncs or checkpoints, of which one took about 60 ms without a folder. All eight ranks write one data file, and rank 0 adds six writes to small ones: about 10,000 writes in 720 records.
So there are three stops for each write. A stop takes the tracer 17 calls, five of them `statx`, and adds 90 to 160 µs to the run.

## Calls to an NFS server

`bench/writers/nfs_calls.py`, with the kernel's NFS 4.2 server and two clients, all emulated. A count includes the job's start and end, and no checkpoint. The guests were slow and their host busy, so cached attributes expired more often than they would on real machines.

| Calls | Unprotected | `--protect` | With a folder |
|---|---|---|---|
| `openfoam --length 0.05`, on 4 ranks | 2,221, 2,237, 2,222 | 11,463, 11,393, 11,461 | 13,076, 13,075, 12,854 |
| `ocean --length 0.5 --ranks 2` | 610, 570, 570 | 3,457, 3,625, 3,683 | 5,236, 5,435, 5,183 |
| `netcdf --length 0.1 --ranks 2`, stopped for time in its second round | 419, 418 | 5,695 | 7,708 |
| `ocean --length 0.02`, on 4 ranks, once | 74 | 752 | 1,827 |

The last row does almost nothing, so it bounds the fixed cost: 700 calls, and 1,750 with a folder. Without that, OpenFOAM would still be at 4.8.

| In the first round, unprotected and with `--protect` | `GETATTR` | `WRITE` | `READ` | `ACCESS` | `LOOKUP` |
|---|---|---|---|---|---|
| OpenFOAM | 249, 3,370 | 256, 1,830 | 116, 594 | 84, 703 | 840, 934 |
| netCDF-4 | 23, 1,418 | 240, 1,987 | Under 12, 724 | 18, 118 | Under 12, 137 |

For each of OpenFOAM's 240 opens, protection adds 13 `GETATTR`s and 6 or 7 `WRITE`s, and it makes over 550 `REMOVE`s in all. That fits [a turn for each change, with its lock, clock and record on the server](new-files.md#what-stands-in-the-way). We did not trace the calls to their files.

## Full nodes

The question was put for real nodes, but shares of the state are counts, which one machine can give. It does not show what the kernel does to a node that is really full: [that was run with a model](scale-0.4.md).

`bench/full_nodes.py PROGRAM --rate 1G`, with `--atoms 220000 --strides 26` for LAMMPS, and `--atoms 40000 --strides 20` for GROMACS. Their 144 ranks have 10.5 and 6.8 GiB, and GROMACS's first rank has 282 MiB.
Every run ended with the energies of a run without faults: LAMMPS's to 17 digits at each fourth step, and GROMACS's file of them byte for byte.

The figures are thousandths of the ranks' memory. *Moved* is all that the folder's server read or wrote while the ranks stood still, so it may include the start of a flush. The last checkpoint of each run came after the loss.

| | Versions | In the folder | Newly written | Moved | Pauses, in s | Nodes lost | The rollback moved, and took |
|---|---|---|---|---|---|---|---|
| LAMMPS | 1, 3, 5, 6, 8, 9 | 59, 132, 137, 129, 138, 137 | The same | 180, 326, 342, 316, 303, 329 | 4.3, 5.3, 3.6, 6.3, 4.6, 3.5 | 0, 1 | 339, 3.0 s |
| | 1, 3, 4, 7, 8, 10 | 59, 72, 83, 140, 128, 127 | 59, 72, 83, 140, 127, 125 | 153, 144, 165, 280, 254, 250 | 2.5, 2.4, 2.4, 4.7, 4.6, 3.4 | 10, 14 | 204, 2.1 s |
| | 1, 3, 4, 8, 10, 11 | 59, 69, 92, 129, 96, 225 | 59, 69, 92, 129, 92, 165 | 153, 138, 183, 258, 185, 213 | 2.6, 2.3, 2.6, 3.7, 4.6, 2.9 | 8, 12, in a checkpoint | 160, 1.9 s |
| GROMACS | 1 to 6 | 81, 89, 104, 107, 112, 118 | 81, 89, 104, 60, 65, 90 | 208, 212, 208, 120, 131, 180 | 3.1, 2.4, 2.3, 2.2, 2.2, 3.2 | 0, 1 | 286, 1.7 s |
| | 1 to 6 | 84, 90, 103, 106, 114, 133 | 84, 90, 103, 59, 67, 104 | 198, 214, 206, 117, 134, 208 | 2.8, 2.3, 2.5, 1.3, 1.3, 3.2 | 12, 13 | 248, 1.5 s |
| | 1 to 6 | 81, 90, 103, 106, 115, 236 | 81, 90, 103, 59, 69, 145 | 210, 229, 206, 119, 137, 148 | 2.7, 2.2, 2.3, 2.0, 2.3, 1.9 | 6, 9, in a checkpoint | 184, 1.4 s |
| GROMACS, at 500M | 1 to 6 | 81, 93, 111, 111, 124, 174 | 81, 93, 111, 64, 77, 127 | 202, 213, 221, 128, 154, 267 | 3.4, 3.4, 4.8, 2.7, 3.2, 3.9 | 0, 1 | 243, 2.3 s |
| LAMMPS, 131 MiB a rank, at 500M | 1, 5, 7 | 124, 100, 106 | 124, 100, 65 | 297, 100, 65 | 13.5, 3.7, 2.8 | We stopped it for time | |

LAMMPS packed to between 0.47 and 0.54, with at most 0.04 still. GROMACS packed to 0.61, with 0.31 still from its third checkpoint.

- **What is written is near the goal, and twice that is moved.** `ImageFiles::seal` reads each image back for its checksum, and ranks that hold the only copy wait for that. An image in memory [gets its checksums from its writer](one-pass.md), and one in the folder could too.
  A client that has the pages cached would not ask its server, as bindfs does. But a full node has no room to cache them.
- **A rollback moves 1.6 to 2.6 times what is in the folder.** We did not find the second reader. Even one reading would be over a tenth in five of the six runs.
- **Whole shards overflow**, and one of LAMMPS's eight is 0.065. So its share jumps from 0.07 to 0.13, where a node of 128 ranks would have finer steps.
- **LAMMPS's versions skip numbers.** In the largest run, two nodes each waited 10 s since a rank had "outgrown the room for its image". Its memory packs differently from step to step, which is our guess at the cause. What the failed tries moved and cost is not in the table.
