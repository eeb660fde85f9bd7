# Many new files

**Problem.** OpenFOAM's stokesI tutorial, on 8 ranks and with no fault, took 1.55 times as long under `--protect`, and 2.43 times with `--checkpoint-dir`. Every other step each rank makes three folders
and writes 11 files there. One file cost 33 stops, 200 calls of `statx` and, with a folder, 5 syncs. `bench/writers/compare.py` runs it.

## The floor

| The job | An undo needs | That must be durable |
|---|---|---|
| Makes a name | The name, to take it away, and the inode, to tell it from somebody else's | Before the name is. Unless something else shows that the name may be the job's |
| Writes to a new file | Nothing, to undo it. A hash of each block, to destroy it without keeping it | Never: a lost hash only keeps bytes |
| Writes to a pipe or to `/dev/null` | Nothing | |
| Renames or removes | The file that it takes the name from, and that the files which it names are on the disk | Before the call |

So a new file needs one visit to the tracer, and its writes none. It needs one sync, which a turn can share, or none if its folder is new: nothing in there can be from before the checkpoint.

## Where the stops came from

| Of 24,000 in ten outputs of 4 ranks | Why |
|---|---|
| Half | `writev`, by which a C++ stream empties its buffer. It had no fast path, and most files are closed before a grant is earned |
| A fifth | Lines to standard output, and to `/dev/null`, where all ranks but the first print. Each stopped twice |
| A tenth | `stat`, three times for each file |
| The rest | `open`, `mkdir`, of which two in three fail, and the loading of libraries |

## The steps

Counts for ten outputs of 4 ranks, start-up included. Each row adds to the one above. No step was timed by itself, since the machine had a load of over 100.

| | `--protect`: stops | `statx` | With a folder: stops | `statx` | syncs |
|---|--:|--:|--:|--:|--:|
| Before | 20,337 | 120,888 | 23,883 | 138,550 | 3,223 |
| `writev`, a grant with the file, and pipes | 7,286 | 40,284 | 11,027 | 62,974 | 2,430 |
| `/dev/null`, and all that follows on syncs | 4,627 | 37,003 | 8,307 | 53,063 | 986 |

About 800 of the last row's syncs are those of the files and folders themselves, at the job's end.

**A grant with the file.** The tracer is at the return of the `open` anyway, so the grant costs no stop. Such a grant holds only while the file is as its rank has left it, and ends when anything else stops for that file.
So the tracer sees an edit between two writes as it did when all stopped. Only a rank that has a lane gets one, which takes 32 writes since the checkpoint: a quiet job's log is synced line by line, as before.

**Pipes.** A covered write blocks all signals, so it must not wait. `RWF_NOWAIT` says so, from Linux 6.4 on. To `poll` first would work everywhere, but another writer can fill the pipe in between, and its reader may be parked.
`vmsplice` takes only pipes, and so would need no grant, but it lends the pages.

**One record for a new folder: built in e7f809ab, and taken out.** The records of what was made there were still written before each call, and only their sync was left out. The counts and times on this page that have a folder were taken with it.

| Option | Verdict |
|---|---|
| One cheap sync for each turn, into a log that is allocated ahead | 680 µs against 1,130 on this busy disk. An output has some 70 turns, and the goal leaves 13 ms for all of it |
| No records under a new folder, whose undo takes all that is there | Moves the files of another task of an array, which made the same `results` |
| Look for files without a record after every crash | The same after a kill, while that task is still running |
| Cover old folders too | A step of the clock could then make a checkpoint's file look new. They keep one sync for each turn |
| **Look only if the disk has been mounted anew**, for the user's files that were born within 4 s of the last sync | Built. We reasoned that whatever else was writing on that host had lost its power too |

That was wrong. Another protected task may have confirmed a checkpoint in those seconds, and a kill may be followed by a reboot. The first task's resume then moved the second's results to its kept folder, and the second ended with status 0 without them.
A time of birth proves nothing about who made a file. So each turn syncs its records again. A record that is itself metadata, such as a name in the journal's folder, would be ordered with the creation by ext4's own log, and was not tried.

**Folders are synced when it matters.** A lost entry of a new file misleads only the undo of a later call on it: after `mv new old` in a folder that has lost `new`, the undo would take `old` for the new file, and empty it.
So the folders that have only grown are synced before the next rename or removal. With other hosts that call may be another node's, so they sync as before.

**The clock** is synced once in 1,024 ticks, and a new tracer skips as many. A job's only host ticks in memory meanwhile, and takes no locks.

**A checkpoint syncs its files side by side**, so that they share the disk's flushes. The last one is on the job's critical path.

**Old ctimes** are kept sorted, and a file's new alias replaces its last. A linear search had made `fstat` 70 times slower after 25 rollbacks.

## Time

On an idle machine with 32 cores and ext4, 8 ranks, three runs of each build in turn. Each protected run is divided by the unprotected one just before it. All left the same files.
The unprotected run makes 1,200 files a second here, so 28f0f561 does worse than in the figures at the top.

| | Unprotected, s | `--protect` | With a folder | Goal |
|---|--:|--:|--:|--:|
| OpenFOAM, 28f0f561 | 4.5, 5.6, 4.9 | 3.34, 3.13, 3.14 | 4.99, 4.43, 5.34 | |
| OpenFOAM, now | 3.9, 5.7, 4.0 | 1.71, 1.35, 1.85 | 2.42, 1.82, 2.26 | 1.1 |
| netCDF-4, 28f0f561 | 2.8, 2.7, 2.7 | 1.71, 1.93, 1.90 | 2.16, 2.56, 2.33 | |
| netCDF-4, now | 2.2, 2.7, 2.8 | 1.85, 1.86, 1.89 | 2.48, 2.33, 2.09 | 1.05 |

**Neither goal is met.** OpenFOAM's overhead has fallen to a quarter, from 10.5 s to 2.8 s and from 19.2 s to 5.1 s. The netCDF program, to which nothing was tuned, has gained nothing.
Runs this short also count the start, at which each library's `open` stops, the first checkpoint, and with a folder the last sync of all files.

## What stands in the way

- **Calls by path still queue behind one thread.** An `open` that creates stops twice, a `mkdir` that fails once, and with a folder each `stat`. To make files in the rank, under a grant of a new folder, would end that.
  But the tracer's lists of inputs, outputs and local files all expect to hear of a change before it.
- **HDF5 rewrites its metadata in the middle of blocks**, and on a file server each such write [still stops twice](rewrites-and-shared-files.md).
- **Hosts that work in one folder still share the `clock` file and the folder of locks**, and each turn syncs. [Others no longer share either](held-folders.md).

## Wrong guesses

- **That a test loses a record by writing a file and cutting the power.** A quiet process's first write stops, and syncs it. The tests now repeat until the record is gone.
- **That equal trees show a missed file.** With the search for lost records taken out, the random jobs still passed: the file lay in a folder that the rollback had hidden. They now list those too.
