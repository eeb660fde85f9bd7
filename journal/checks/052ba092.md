# The promises about data and answers, from 6907e5b6 to 052ba092

The reviewer had written none of the code. The verdicts are model-labelled. Every node was a process on one busy machine.
The code changed during the check, so each row names its commit. Real NFS, real memory limits, full disks and several machines were not tried.

**No real program ended with a wrong file.** A program of random file calls got two new wrong answers with status 0, which have both been cured.
The store's new data path and the carrying of a host's own disk came last, and have had only four jobs.

## What is promised

| Promise | In short | Verdict |
|---|---|---|
| 12 | No rollback or resume goes behind the newest confirmed checkpoint | Held, in memory, on a node's disk and in the folder |
| 17, 18 | Faults change no bit, and the program sees none | Held for messages and memory. Broken for `copy_file_range` and `stat`, below |
| 19 | With status 0, every file is as a run without faults could have left it | Held, but for the logs of those calls |
| 21 | A job whose every host has been replaced gives the same answer | Held, with `--join` on listed hosts |
| 22, 23 | Hangs, memory and upgrades | Not checked from outside. Runs that were rewound ended right |

## Programs under faults

LAMMPS; Python with mpi4py, parallel h5py, SQLite and temporary folders; a Fortran model with logs, scratch files, MPI-IO and restarts by rename;
a C program that maps, remaps, drops and protects memory at random, and logs what it sends and gets; and a Python program that logs the result of each of its random file calls.
Each ran behind a script, on four nodes and a spare, with a fresh seed. The faults were kills of ranks and of one or two nodes, pauses, freezes, drains, both kinds of stop, kills of every node, and 76 joins.
Some jobs had a FUSE mount for each host, or a tight `--checkpoint-memory` with or without a spill disk. Every name and file was compared with an unprotected run: HDF5 by its values, and timed logs by their counts of lines.

| Commit | Jobs | Faults | Failed |
|---|--:|--:|--:|
| 6907e5b6 | 43 | 303 | 12 |
| 9ad6cb22 to deed31d0 | 68 | 534 | 13 |
| a5068490 and fb416dbe | 38 | 287 | 7 |
| faeaf24b to 60caf91d | 23 | 245 | 2 |
| 052ba092 | 4 | 25 | 1 |

Most failures up to fb416dbe were the known bug that a hidden folder counted among its parent's links. Beside the finds below:

- Four jobs met documented limits. LAMMPS piped a dump to `gzip`, ranks shared an unlinked file, and two nodes froze in a call by path, in LAMMPS and in SQLite.
- Three on FUSE left kept bytes after nodes were killed, as is documented.
- Two differed on FUSE in what `stat` gave. That was put down to the stand-in's cache, without proof.

## Finds

| Find | New | State |
|---|---|---|
| After a rollback, a rank's `stat` gave a folder one link too few, in two jobs | Yes | Cured by 65815768, on which both seeds and a short case passed |
| An open file whose folder had been removed came back in memory, so `copy_file_range` gave `EXDEV` | No | Cured by 32252f05 |
| A resume was refused for a file that the job had looked for, made, and removed after the checkpoint | Yes | Cured by 0409c147 |
| A resume was refused for a link that `ls -l` had only listed, and for a file that `rm -f` had missed | Yes | Cured by 1c90265a |
| A restart ended for a new task's script that had the name of an older one | Yes | Cured by 8f28ab29 |
| A resumed job ended for an output that another host had replaced by a rename and then removed | No | Cured by 0409c147 or before |
| A rollback ended for a process that wrote the same path in another mount namespace | No | Reported as cured, and not tried again |
| A lost host with a few small files and a symbolic link on its own disk still ended the job, in one of two | No | Open |

Of 99 ordinary cases of resume, rollback and restart, three now need `--same-files`. In each the job had looked for a file that somebody then made:
a compressed output, a cache that another job fills, and a `.gitignore`.

tests/history ran 268 faults at 0409c147, in six jobs. Seed 87570 of `run_protected.py --mix overlaps` failed, since it left kept bytes of a file that is not mapped.
Each range ended on a page boundary and followed a kill of every node, so the kills had torn those writes. The manual now allows that, and the history's check does not.

## Races in tests

The job tests ran about 8,500 times under load. For some, the harness polled ten times as fast, and for others it acted up to 0.3 s late.

| Test | Cause | State |
|---|---|---|
| Those that use `stop_far_on` | A fallback checkpoint kept the records whose removal they awaited | Cured by 55c71ad7 |
| A program that crashes while it is restored | The wrapper lived to report the first kill, as it may | The test now kills the wrapper |
| The same, in 17 runs of 500 | The death by SIGBUS is reported as one by SIGKILL | Cured by ed95b6bc, on which 300 runs passed |

## Changed tests

One asks for less: the bound in test_protect_costs.py went from 250 to 600, where the bug gave thousands.
The tests of a host's own disk now write 129 MiB, since smaller files move with their ranks. They make the same demands of the files that cannot move.
