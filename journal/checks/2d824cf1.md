# The promises about data and answers, from 6070216d to 2d824cf1

The reviewer had written none of the code. The verdicts are model-labelled. Every node was a process on one busy machine.
The code changed during the check, so each row names its commit. Real NFS, Lustre, SCHISM and several machines were not tried.

**No real program ended with a wrong file, and no outsider's edit was lost.** Scripted cases found six wrong answers with status 0, and one loss of output that had been listed as cured.
The other finds were a crash of the tracer and three needless refusals.

## What is promised

| Promise | In short | Verdict |
|---|---|---|
| 12 | A confirmed checkpoint survives lost nodes and a loss of power. A resume gives one whole version or a clear error | Held, once the refusal on FUSE was cured |
| 17 | Faults change no bit, and a restart runs the same code | Held |
| 19 | With status 0, every file is as a run without faults could have left it | Held for real programs. Broken by scripted cases, below |
| 19 | What somebody else wrote stays in place, or is kept and named | Held |
| 22 | A full disk loses no output, checkpoints get no program killed, and a deadlock replaces no checkpoint | Held under `--protect`. The README lists a hidden quota and a spinning hang |
| 23 | What 0.2.0 has stored opens whole | Held for `--checkpoint-dir`, with 0.2.0 still installed. Not tried for `recovery.h` |
| docs/protected-inputs.md | A job goes on only with the inputs that it has read | Broken by two cases, below |
| docs/protected-files.md | A job that nobody disturbed leaves nothing kept | Held, but for the documented counter in a mapped file |

## Real programs

ROMS, LAMMPS, parallel HDF5 and netCDF-4 from Python, a Python program with modules, SQLite and temporary folders, a Fortran model with timed logs, scratch files and restarts by rename,
and a program that rewrites its inputs. Each ran behind a script, on four nodes and a spare. The faults were kills of ranks, killed and frozen nodes, both kinds of stop, and kills of every node at once.
Some jobs had a FUSE mount and a `$TMPDIR` for each host, and some were begun by 0.2.0. Every name and file was compared with an unprotected run: HDF5 and netCDF by their values, timed logs by their counts of lines,
and rotated logs and bytecode only by name.

| Commit | Jobs | Faults | Failed |
|---|--:|--:|---|
| 6070216d | 6 | 32 | 0 |
| 7539849c | 7 | 33 | 0 |
| e2255145 | 12 | 56 | 3. Two resumes on FUSE were refused. One job ended for an outsider's file in its new folder, as was documented then |
| 66d2ae60, on a disk that fills for 6 s, with kills meanwhile | 6 | 11 | 0 |
| 6a3c50d1 | 12 | 50 | 0 |
| 4c03a628 | 8 | 43 | 0 |
| 4c03a628, a program that makes, tests and removes folders | 4 | 15 | 3, by the two cases about hidden folders. A fifth, on bindfs, ran out of time at step 68 of 70 |
| 2d824cf1 | 2 | 7 | 0 |

## Other runs

| What | Result |
|---|---|
| 30 jobs at bf628eb1 in which an outsider appends to, overwrites, maps, replaces, links or moves a fresh output before a fault | Every edit was in place or kept. In 20 the job ended and named the file |
| tests/history at 7539849c: 5 jobs, 218 faults | Two left kept bytes of mapped counters, and one met the tracer's crash |
| The three seeds that had failed, at 2d824cf1: 115 faults | All passed |
| The 11 reproducers of new wrong answers | All held at 7539849c or before |
| The scripts at ccb1789d of 43 cases that were closed | 36 hold as written. Two keep and name the bytes, two end the job with an error, and the hidden quota still shows. Two give no verdict: one is refused before its fault, and one waits for a folder to vanish |
| 12 ordinary scripts under `--max-restarts`, and 15 acts on the folders of a stopped job, against 0.2.0 | No new refusal |

## Finds

| Find | In 0.2.0 | State |
|---|---|---|
| The tracer crashed on a node that was given no more ranks | No | Cured by 49a5798f |
| On FUSE, a resume after a loss of power was refused as from a copy | No | Cured by 6a3c50d1 |
| A resume was refused after a `git commit`, or if a wrapper had read the job's output | No | Cured by 1dc66953 and 8d0ee452 |
| A resume missed a relinked input, and an addition to a closed one | Yes | Cured by 1dc66953 |
| A resume misses a relinked folder that a rank had entered | Yes | [Cured later](../bugs/look-ups-go-unnoticed.md) |
| A resume misses a new input that the run had looked for | Yes | [Cured later](../bugs/look-ups-go-unnoticed.md) |
| A hidden folder counts among its parent's links | No | [Cured later](../bugs/hidden-folder-is-counted-by-stat.md) |
| `hidden/..` was found before the job had made `hidden` again | No | Cured by 9952bde4 |
| A hidden quota still loses the output of a `recovery.h` program | Yes | [Open](../bugs/flush-reaches-hidden-quota.md) |

## Ordinary jobs that now need a flag

0.2.0 went on in each of these. The refusals are documented and name their cure, but they miss the aim that no ordinary job needs a new flag.

- The job script exports a time stamp.
- It writes the namelist anew with the date in a comment, or a list of nodes that the wrapper reads.
- The user edits a steering file for the first time while the job is stopped.
- Ranks lock one path on each host's own disk, and two nodes come to share a host.

## Changed tests

bf628eb1 lets the histories leave kept bytes of their mapped files only, and only if the job has named them. 52a4ff27 empties only a minority of the disks.
Both ask for less than before, and exactly for what promises 19 and 12 now say. No history checks that a resume from a minority is refused; the script of the older version on the only disks does, and it held.
