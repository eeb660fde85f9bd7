# Measuring version 0.4.0

[docs/performance.md](../docs/performance.md) has the figures. Each machine had 32 virtual cores of an AMD EPYC, gave huge pages only on request, and ran nothing else. It built e21f217d and the new commit, and ran them in turn,
both by the new commit's scripts. The hypervisor withheld under 2% of the processors' time, except where a run is marked.
There were three machines, for fe09853f, 5a8e4108 and d050f3c6. The first two ran out of time, so most third runs are from the last. Its runs of `pool.py` and `goodput.py` had no e21f217d beside them.

## Goodput

`bench/goodput.py`, with `kills --seconds 250` and `quiet --seconds 50`. To save time, the unprotected runs were shared, and were of the new build: one of 244.3 s for all runs with kills, and one for each pair without.
All runs left the same files. Seconds lost:

| Commit | Faults | Unprotected | Protected | Checkpoints | Pauses | Until confirmed | Rollbacks | Work done again | Slower steps | Goodput, % |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| e21f217d | 11 | 244.3 | 348.4 | 51 | 19.8 | 5.9 | 5.3 | 36.2 | 36.9 | 70.1 |
| 5a8e4108 | 10 | 244.3 | 308.3 | 56 | 14.5 | 2.7 | 5.9 | 38.6 | 2.3 | 79.2 |
| e21f217d | 10 | 244.3 | 325.2 | 56 | 12.9 | 11.3 | 4.4 | 24.0 | 28.4 | 75.1 |
| 5a8e4108 | 10 | 244.3 | 308.1 | 61 | 14.9 | 3.1 | 5.3 | 25.1 | 15.3 | 79.3 |
| e21f217d | 10 | 244.3 | 324.4 | 51 | 15.4 | 5.9 | 4.1 | 39.1 | 15.6 | 75.3 |
| 5a8e4108 | 10 | 244.3 | 309.4 | 58 | 14.6 | 2.6 | 5.3 | 39.1 | 3.4 | 79.0 |
| e21f217d | 0 | 48.6 | 51.4 | 3 | 0.30 | 0.76 | | | 1.64 | 94.5 |
| 5a8e4108 | 0 | 48.6 | 52.3 | 3 | 0.34 | 1.09 | | | 2.20 | 92.9 |
| e21f217d | 0 | 50.1 | 53.8 | 3 | 0.28 | 0.77 | | | 2.59 | 93.1 |
| 5a8e4108 | 0 | 50.1 | 52.8 | 3 | 0.30 | 0.87 | | | 1.36 | 95.0 |
| e21f217d | 0 | 47.7 | 51.5 | 3 | 0.28 | 0.84 | | | 2.68 | 92.5 |
| d050f3c6 | 0 | 53.9 | 54.7 | 3 | 0.31 | 0.99 | | | -0.62 | 98.6 |

The last row is flattered by its unprotected run, whose steps took 23.1 ms where the others' took 21.0 to 21.3.

Most of the gain with kills is in [the slower steps that we could not explain](measuring-0.3.md). Between faults, a median step took 21.6 to 29.6 ms in e21f217d, and 20.7 to 25.0 now. That fits the huge pages that a restore used to leave, but we did not test it alone.

A checkpoint costs 0.26 to 0.29 s by the job's own measure. With a fault every 30 s, the best interval then loses about √(2 × 0.28 / 30) = 14% to checkpoints and repeated work, and rollbacks take 2% more. So 88% needs checkpoints of about half the cost.

## Checkpoints and faults

`bench/pool.py --checkpoints 3 --kills 3 --data DATA`, and with `--ranks 12 --nodes 6 --mib 2048`. Every sample, in seconds. The agents' column is in core-seconds.

| Commit | State | Copy, send | First four pauses | Later pauses | First four, until confirmed | Later | Lost to the program | Agents | First kill | Later kills | Node | GiB written |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| e21f217d | 32 x 512 MiB, numbers | 0.323, 0.884 | 0.44, 3.98, 0.52, 8.75 | 1.01, 8.38, 0.97 | 6.68, 30.40, 10.41, 24.58 | 15.44, 24.27, 18.39 | 1.43, 11.16, 1.55 | 50.62, 58.12, 47.06 | 1.21 | 0.69, 0.74 | 2.86 | 107.74 |
| e21f217d | 32 x 512 MiB, numbers | 0.311, 0.890 | 0.44, 3.75, 2.92, 4.34 | 4.69, 3.95, 1.30 | 5.76, 17.09, 15.31, 24.30 | 17.35, 22.63, 9.51 | 7.07, 5.39, 3.51 | 57.40, 60.79, 56.53 | 1.14 | 0.68, 0.73 | 5.64 | 107.52 |
| e21f217d | 32 x 512 MiB, numbers | 0.310, 0.857 | 0.43, 3.97, 3.27, 4.47 | 4.38, 7.02, 6.88 | 5.43, 26.09, 14.56, 21.97 | 11.92, 21.89, 13.88 | 6.04, 8.15, 8.16 | 53.03, 53.75, 50.36 | 1.12 | 0.68, 0.69 | 2.12 | 107.35 |
| fe09853f | 32 x 512 MiB, numbers | 0.328, 0.946 | 0.40, 0.41, 0.42, 0.36 | 0.34, 0.36, 0.35 | 2.22, 2.12, 2.01, 1.62 | 1.30, 1.31, 1.20 | 0.78, 0.86, 0.73 | 11.51, 10.85, 10.64 | 1.42 | 1.46, 1.44 | 2.19 | 0.00 |
| fe09853f | 32 x 512 MiB, numbers | 0.316, 0.958 | 0.40, 0.42, 0.41, 0.35 | 0.35, 0.34, 0.34 | 2.10, 2.23, 2.13, 1.80 | 1.40, 1.32, 1.38 | 0.83, 0.82, 0.76 | 11.60, 11.45, 11.48 | 1.60 | 1.70, 1.71 | 2.33 | 0.00 |
| fe09853f | 32 x 512 MiB, random | 0.326, 0.927 | 0.38, 0.39, 0.42, 0.33 | 0.32, 0.32, 0.35 | 3.49, 2.97, 3.62, 3.39 | 1.97, 1.91, 1.93 | 1.09, 1.02, 1.16 | 20.81, 20.14, 20.18 | 1.45 | 1.42, 1.36 | 2.62 | 0.00 |
| fe09853f | 32 x 512 MiB, random | 0.320, 0.883 | 0.37, 0.36, 0.39, 0.33 | 0.34, 0.33, 0.33 | 3.20, 3.27, 3.33, 2.49 | 2.13, 1.99, 1.95 | 1.10, 1.13, 1.13 | 21.37, 20.08, 19.74 | 1.52 | 1.48, 1.51 | 2.73 | 0.00 |
| fe09853f | 12 x 2 GiB, numbers | 0.585, 1.581 | 0.98, 1.11, 0.96, 0.81 | 0.80, 0.79, 0.81 | 3.18, 3.24, 3.04, 2.42 | 1.99, 2.05, 2.02 | 1.15, 1.19, 1.22 | 21.97, 22.78, 22.57 | 2.37 | 2.25, 2.22 | 3.33 | 0.00 |
| fe09853f | 12 x 2 GiB, numbers | 0.556, 1.622 | 1.07, 1.10, 1.08, 0.83 | 0.81, 0.89, 0.89 | 3.24, 3.25, 3.18, 2.41 | 2.12, 2.05, 2.13 | 1.08, 1.02, 1.10 | 22.99, 20.61, 22.36 | 2.70 | 2.33, 2.25 | 3.35 | 0.00 |
| fe09853f | 12 x 2 GiB, random | 0.660, 1.608 | 0.73, 0.76, 0.72, 0.67 | 0.68, 0.71, 0.65 | 4.15, 5.80, 5.67, 3.18 | 2.81, 2.83, 2.60 | 1.22, 1.30, 1.17 | 39.70, 39.86, 36.39 | 2.06 | 2.06, 2.07 | 4.16 | 0.00 |
| fe09853f | 12 x 2 GiB, random | 0.474, 1.705 | 0.90, 0.78, 0.77, 0.70 | 0.74, 0.70, 0.74 | 4.89, 5.84, 4.25, 3.73 | 2.87, 2.96, 2.70 | 1.26, 1.32, 1.34 | 39.43, 41.99, 35.36 | 2.16 | 2.12, 2.19 | 4.31 | 0.00 |
| d050f3c6 | 32 x 512 MiB, numbers | 0.319, 0.891 | 0.39, 0.39, 0.38, 0.30 | 0.31, 0.31, 0.31 | 1.88, 2.03, 2.31, 1.92 | 1.16, 1.32, 1.16 | 0.65, 0.71, 0.73 | 10.42, 10.72, 10.24 | 1.25 | 1.26, 1.23 | 1.94 | 0.00 |
| d050f3c6 | 32 x 512 MiB, random | 0.294, 0.844 | 0.36, 0.37, 0.35, 0.31 | 0.31, 0.29, 0.30 | 3.14, 3.30, 3.51, 3.08 | 1.77, 1.83, 1.89 | 0.93, 1.06, 0.97 | 18.25, 18.02, 19.11 | 1.25 | 1.24, 1.26 | 2.33 | 0.00 |
| d050f3c6 | 12 x 2 GiB, numbers | 0.515, 1.585 | 0.92, 0.91, 0.93, 0.75 | 0.78, 0.86, 0.81 | 2.98, 2.79, 2.83, 2.10 | 1.95, 2.10, 1.91 | 1.00, 1.13, 1.08 | 21.25, 22.56, 20.19 | 2.05 | 2.02, 2.11 | 3.11 | 0.00 |
| d050f3c6 | 12 x 2 GiB, random | 0.536, 1.545 | 0.82, 0.72, 0.73, 0.70 | 0.66, 0.59, 0.75 | 4.40, 5.93, 5.97, 3.47 | 2.78, 2.59, 2.76 | 1.10, 1.05, 1.20 | 39.02, 37.14, 37.02 | 1.96 | 1.94, 1.96 | 3.73 | 0.00 |
| 5a8e4108 | 32 x 512 MiB, numbers, on huge pages | 0.316, 0.866 | 0.35, 0.35, 0.37, 0.30 | 0.29 | 2.02, 2.29, 2.24, 1.73 | 1.20 | 0.74 | 10.22 | 0.59 | 0.58, 0.59 | 1.33 | 0.00 |

The run on huge pages had `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`. It shows that [page sizes](rollback-speed.md#page-sizes) account for all that a kill has lost against e21f217d.

e21f217d with 12 x 2 GiB of numbers was stopped unfinished after 270 s, and was not run again. It does not pack images, so it ran only with numbers.
Its checkpoints wait for the one disk that all nodes share, which is why they vary so much.

## Many ranks

`bench/overhead.py --ranks 4096 --nodes N`. Milliseconds for each rank: the total, and the tracers' part.

| | Checkpoint, 32 nodes | Rollback | Checkpoint, 512 nodes | Rollback |
|---|---|---|---|---|
| e21f217d | 8.5, 2.0 | 18.8, 3.4 | 14.6, 2.4 | 26.8, 7.4 |
| 5a8e4108 | 9.8, 2.7 | 19.7, 4.0 | | |
| d050f3c6 | 10.2, 2.8 | 20.4, 4.1 | 13.9, 4.0 | 26.8, 7.0 |

So on 32 nodes a checkpoint costs a fifth more than it did, about half of that in the tracers. And [the cure of the tracers' search](fixed-cost.md) does not show here: e21f217d's tracers were no slower.
The script counted the new agents among the ranks, since their name had changed. That left the totals right, and is mended.

## Files

`bench/writers/compare.py BUILD PROGRAM --rounds 1`. Seconds: unprotected, with `--protect`, and with a folder.

| | OpenFOAM, e21f217d | OpenFOAM, new | netCDF-4, e21f217d | netCDF-4, new |
|---|---|---|---|---|
| fe09853f | 5.61, 19.68, 37.55 | 6.29, 10.39, 18.22 | 8.40, 16.42, 19.16 | 9.24, 20.56, 23.46 |
| fe09853f | 6.37, 20.25, 35.87 | 6.36, 11.06, 18.27 | 7.34, 16.43, 19.70 | 8.31, 16.26, 19.24 |
| d050f3c6 | 5.43, 19.57, 35.19 | 5.72, 9.32, 16.24 | 6.47, 14.82, 18.67 | 6.69, 14.56, 17.11 |

With a folder, OpenFOAM is slower than [the 1.8 to 2.4 that we had measured](new-files.md#time). Those runs still had the one record for a new folder, which was taken out as unsafe.

`bench/watching.py --rounds 1`, with `--workload appends` and with `--workload model --ranks 64 --nodes 1 --repeats 2000`. Microseconds: unprotected, e21f217d, and new.

| | An append | A step of the model |
|---|---|---|
| fe09853f, with 4 to 8% withheld | 3.33, 23.7, 28.2 | 5,657, 5,534, 6,860 |
| fe09853f | 3.03, 18.8, 21.5 | 3,964, 4,876, 4,904 |
| d050f3c6 | 2.93, 17.7, 19.4 | 3,475, 4,423, 4,229 |

An append was 10 to 19% slower than in e21f217d each time. We have not looked for the cause.

## Crashes

`bench/compare OUT --open-mpi PREFIX --baseline OLD --samples 48 --short --only 'crash-16$'` on 5a8e4108, as the user `nobody`. Milliseconds, as the median / worst:

| | New | e21f217d | Open MPI 5 |
|---|--:|--:|--:|
| To the last survivor | 1.38 / 2.96 | 1.57 / 2.21 | 4.42 / 50.3 |
| To the first allreduce | 3.81 / 7.79 | 4.13 / 5.48 | 57.8 / 106 |

`bench/shared_cores.py 32 -- --load uneven` on d050f3c6 gave 1.40 ms to the last survivor and 4.38 to the allreduce. e21f217d gave 1.55 and 4.38, and a bare flood 1.18.

## The sweep

`bench/sweep.py 32 --nodes N --seconds 0.006 --build NEW --build OLD`, with conda-forge's Open MPI 5 and MPICH 5.0.2. On one node each cell is the median of three jobs, and on eight it is one job.
The manual has the means. These cases were over 1.25:

| | Case and bytes: ratio |
|---|---|
| fe09853f, 1 node | split: 3.53; scan 8: 2.81, 512: 1.43; alltoallv 512K: 1.31; put_step 512K: 1.30; subarray_step 512K: 1.27 |
| fe09853f, 1 node | split: 3.35; scan 8: 2.67, 512: 1.46; put_step 512K: 1.55; scatter 64K: 1.37 |
| d050f3c6, 1 node | split: 3.58; scan 8: 2.86, 512: 1.57; put_step 512K: 1.80; gather 8: 1.37; scatter 64K: 1.31; subarray_step 512K: 1.26 |
| fe09853f, 8 nodes | scan 8: 1.96, 512: 1.62; subarray_step 8: 1.45, 512: 1.79; indexed_step 512: 1.79; gather 8: 1.75; bcast 512K: 1.58; alltoall 64K: 1.38; put_step 64K: 1.38; step 64K: 1.35; and one of just over 1.25 |
| fe09853f, 8 nodes | subarray_step 8: 1.35, 512: 2.53, 64K: 1.29; indexed_step 512: 2.34; scan 8: 1.47, 512: 1.87; put_step 8: 1.29, 8K: 1.56, 64K: 1.68; bcast 512K: 1.43; reduce_scatter 512: 1.35, 64K: 1.41; scatter 512: 1.39, 64K: 1.32; gather 8K: 1.35 |
| d050f3c6, 8 nodes | indexed_step 512: 2.49; subarray_step 512: 2.26, 512K: 1.55; scan 8: 1.77, 512: 1.71; allgather 8K: 1.72; scatter 8: 1.26, 512: 1.48, 512K: 1.29; alltoall 64K: 1.33 |

## Not measured

There was no time for goodput with numbers that pack. [Real programs, ADIOS2, NFS](measuring-real-programs.md) and [writing behind](write-behind.md#what-it-gains-by-itself) were measured later.
