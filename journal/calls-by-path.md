# Calls by path

**Problem.** One thread of each node's tracer sees every `open`, `mkdir` and `rename`, and with `--checkpoint-dir` every `stat`. At 128 ranks for each node, its processor time for each file sets the time of an output.
For one file OpenFOAM calls `mkdir` on a folder that exists, `stat` on it, `lstat` on two names that do not exist, and `open`. That took 3 stops, or 6 with a folder, and over 100 system calls of the tracer's.

## Where the tracer's time went

OpenFOAM's stokesI on 4 ranks, which writes 1,920 files, by `perf record --call-graph dwarf` at afec3477. The machine had a load of 50.

| Percent of the tracer's time | `--protect` | With a folder |
|---|--:|--:|
| Sleeping, waking and `ptrace` | 23 | 19 |
| Decoding paths, two or three times for each call | 17 | 10 |
| The new file's burst and grant | 13 | 10 |
| Ending the last file's grant | 7 | 4 |
| The undo log | 4 | 19 |
| The lists of outputs, inputs and owners | 9 | 10 |

The rest is spread thinly. No part is large, and each stop begins with cold caches, so a stop that is avoided gains more than any that is made cheaper.

## The steps

Counts of the tracer's, by `perf stat`, one run each, with the start included. Each row adds to the one above. The calls include some that a timer makes, so they vary by a tenth with the load.

| OpenFOAM, as above | `--protect`: stops | Calls | `statx` | With a folder: stops | Calls | `statx` |
|---|--:|--:|--:|--:|--:|--:|
| afec3477 | 8,100 | 248,000 | 93,000 | 15,100 | 421,000 | 137,000 |
| Less work for each stop | 8,200 | 199,000 | 63,000 | 15,400 | 402,000 | 126,000 |
| Calls that fail in the rank | 7,200 | 180,000 | 58,000 | 9,800 | 298,000 | 91,000 |

With 64 ranks that write such files (`bench/watching.py --workload fields`), the first step took the tracer's calls for each file from 126 to 88, and with a folder from 181 to 140. The second took the last to 115.

The second step by itself, on an idle machine with 32 cores and ext4, three runs of each build in turn. Both builds have the first step, which was not timed so.

| | Before | With calls that fail in the rank | Goal |
|---|--:|--:|--:|
| A file for each of 32 ranks (`--workload fields`), ms. Unprotected it is 0.7 to 1.7 | 7.2, 7.8, 7.2 | 5.7, 5.6, 6.0 | |
| OpenFOAM on 8 ranks, `--protect` over unprotected | 1.60, 1.50, 1.52 | 1.38, 1.50, 1.72 | 1.1 |
| With a folder | 2.79, 2.80, 2.73 | 2.36, 2.77, 2.74 | 1.15 |
| The model on 64 ranks of one node (`--workload model`) | 1.27, 1.16, 1.21 | 1.21, 1.17, 1.18 | 1.05 |

**No goal is met.** Where many ranks keep the tracer busy, a file takes 22% less, which is still 180 µs of the tracer's. For OpenFOAM on 8 ranks, the gain is lost in the noise.

**Less work for each stop.** These were not counted one by one.
A call that is sure to wait for a turn is not decoded before it. A job's only host decodes once, since no other node can change a path's meaning before the turn.
A path is read from the rank once. A batch of stops asks once for each folder's device. The tracer reads its own rights once, and a caller's in one read of `/proc` in place of four.

**A restored process** had each `open` diverted to its translator, which made it again. Only a path in `/proc` needs that, so an `open` for reading stops once, and not twice. Its `stat` no longer stops as it returns.

**Calls that fail in the rank: built in 2f9be49d, and [taken back](#why-the-failing-calls-stop-again).** `mkdir`, `stat`, `lstat` and `access` were patched as `write` is. The patch probes first, and makes the real call unless the probe shows that it would fail.

| Question | Options | Chosen |
|---|---|---|
| How to probe for `mkdir` | `stat` may be answered from an NFS client's cache, which `mkdir` never is | `link("/proc", path)`. The kernel looks for the new name as `mkdir` does, and can never link a folder |
| How to probe for a look-up | Each call itself, with a mark. The probe of a file that is there would then cost a second question to the server | `readlink`. If that finds no name, neither do the three |
| Which look-ups need no stop | One that finds a file is logged at once, since a rollback has to know what lost work has used | Only misses. They matter only to the next checkpoint |
| Where misses are noted | Shared memory has to leave the image | The rank's own. The tracer reads them at the thread's next stop, so they stay in order with its other calls, and parking is such a stop |
| How late a note may be | A lease of a second was built first, and needed a timer | Any time. A note has its time, and the tracer believes it, though the file may be there by then |
| Hidden folders, views and stale names after a rollback | The rank would need the tracer's tables | The rank asks for leave after each checkpoint, and the tracer refuses it then |
| The tracer's listings, which fill an NFS client's cache | | The first failure in each folder stops, so the tracer renews the way there |

It costs a look-up that succeeds up to three more system calls in the rank, and each checkpoint one more stop.

**Plugins.** A rank that loaded plugins slowed down because it read all of `/proc/self/maps` for each. See [that bug](bugs/plugins-slow-a-protected-job.md).

## Why the failing calls stop again

A model, testing as a user would, broke that design in three ways within half an hour. It had shown no gain for OpenFOAM or the model, so we took it out.

| What showed | Why |
|---|---|
| On NFS, with no fault, `mkdir("scratch/")` failed with `EEXIST` after another host had removed that folder | With a slash at the end, the probe by `link` trusts the client's cache |
| A resume was refused for an input that the run had read | One rank's note of a miss came after another rank's find. Notes were in order only within a thread |
| A resume passed over an input that had been added | A late note was resolved through a link that had been repointed since |

The first two have small cures. The third needs the rank to resolve the path itself, which is what the stop was for.

## What stands in the way

- **A new file still stops twice.** The tracer needs its inode and its descriptor, for the record and the grant. It could make the file itself and save a stop, but the creation would then be serial too: on a busy ext4 that took longer than all of the tracer's work.
- **The tracer still makes over 50 system calls for each file.** In a profile with 128 ranks, the new file's burst took 13% of its time, `ptrace` 14%, `waitid` 11%, the lists of outputs and owners 8%, and decoding 9%.
- **It is still one thread.** ptrace binds a tracee to one thread, and the lists and the journal have no locks. Several tracers for a node would have to lock names against each other, as hosts do. That was not built.
- **Each look-up stops** with a folder or on NFS, and in a restored process up to twice. So does a `mkdir` that fails.
- **Each library's `open` stops**, for about 25 system calls of the tracer's.

## Wrong guesses

- **That a third fewer stops would show in OpenFOAM's time with a folder.** It did not. Each turn still waits for a sync there, which is the likely reason, but that run was not profiled.
- **That the tracer's processor time explained the slowdown.** On the busy machine it had 1.4 s of 4.6. The rest was not accounted for.
- **That plugins were slow in the tracer, and only with a folder.** It was the rank, with or without one.
