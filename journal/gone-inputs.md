# Files that go after the job has used them

**Problem.** A restore does again what the job had done since its checkpoint. If somebody has taken away a file meanwhile, that work may come out differently.
Promise 19 alone allows it, since a slower run would have missed the file too. But the user may have removed the days *because* the month was there, and the undo then destroys the only right month.
Promise 27 pulls the other way: an archiver must not end a job.

## Hold first, and let the rerun judge

The first design looked once, before the undo, and asked whether the job itself explained an absence. In doubt it said yes. Each fix added a way to follow names, and eight wrong answers were still found:
by a rename, a link, a mode, a full disk, one `EIO`, a server's clock, and a file that went after the look. `recording/lost_work.hpp` replaces it.

| Option | Verdict |
|---|---|
| Turn the default round: keep whenever an absence is not proved to be the job's | Nearly free, but it misses a file that goes after the undo, and keeps logs for a job that removes its own files |
| Keep every result that differs | Each job with a time in its log leaves a folder after each fault |
| Hold, strike off each name that the rerun meets, and keep if one is left | A rerun that hands out its work otherwise, or names its scratch files at random, leaves a folder |
| Hold the inputs, by hard links | That moves their ctimes and link counts, and fails on other people's files |
| Hold a whole new result by a link | The undo cuts such a file in place, so that other hosts' descriptors stay good. It would have to give that up. Not built |
| **Hold a copy, and keep it only if a later look misses something** | Chosen. A name is let go once it is still as it was and has been used again. One that the undo has removed was the job's own |

What is still needed is written to the log of reads at each cut, so a second rollback, a new host and a resume take it up with no further state.

A file that was read and has gone before the undo still refuses the restore, since the job will certainly read it again. A resume accepts an edit, which may have mended the input that crashed the job, and keeps the earlier results.

Wrong guesses, each of which the generated test (`test_protect_generated_inputs.py`) showed:

- That the job's rename of a file explains another file at its name. It explains only an absence.
- That the node which reads a file knows its names. Another may have linked it, so that one notes its edition.
- That a path through the job's own symbolic link is enough. The undo removes the link, so the real path is noted too.

The released code fails 13 of that test's first 40 cases.

These are the times of the undo in ms, at three kills each, on two nodes and a local disk of a busy machine. The versions were not timed alternately, and the cheap form, which copies nothing, would cost what the first column does.

| | Holding nothing | Holding |
|---|---|---|
| OpenFOAM's cavity, a second after its checkpoint | 134, 219, 247 | 134, 128, 277 |
| LAMMPS, which reads a file between its runs | 24, 38, 28 | 39, 29, 50 |
| One new file of 512 MiB, once, for the whole rollback | 1,009 | 2,073 |

Both programs came through three kills, a stop and a resume with the files of a plain run, and with nothing kept. So did OpenFOAM beside an archiver that moved its old time folders.

The log of reads is not synced. Its write-back starts before the host's next change to a file, or after a second, and nobody waits for it. A `fdatasync` there would be one more for each file that a job makes after a read.

## A name that was only seen

Nothing tells whether a result depends on a listing. OpenFOAM lists its case at every step, and its users archive the time folders all the time.

| Option | Verdict |
|---|---|
| Refuse, as for a read | It ends every archived OpenFOAM run at its next fault |
| Refuse unless the folder is polled | A wrapper's one `ls`, or Python's search for a module, would end the job. A count of files at each step would still change |
| Go on, and fail at the end if a result differs | Any log with a time in it differs |
| Show the job the gone names, for as many listings as it had made | It alone would give the same result. But `ls -l` and `du` go on to `stat`, which needs the status of every entry. To note that takes a `stat` for each entry, or a stop for each `stat`, in every job. Not built |
| **Go on, name the file, and keep what the undo destroys until the job has written the same again** | Chosen. A job whose results are the same keeps only [scratch files](bugs/removed-scratch-files-are-kept.md) |

The names come from the buffer that the tracer already reads for each `getdents64`, and each is logged once between two checkpoints.

**It is not free.** `os.listdir` of 20,000 files took these times, as the medians of five runs on an overloaded machine. The versions were not timed alternately.

| Version | First listing | Later ones |
|---|---|---|
| No names noted | 12 ms | 11 ms |
| The first draft | 29 ms | 24 ms |
| With no allocation for each entry, and the filters after the look-up | 23 ms | 15 ms |

`perf` then showed a fifth of the time in the look-ups, which miss the processor's cache. So a buffer's names are now only gathered while the program waits. Afterwards they get one look-up together, and one each only if that finds them new.
These are the processor times of the program and the tracer together, as the least, the median and the greatest of nine runs in turn, on the same overloaded machine:

| Version | First listing | Later ones |
|---|---|---|
| 0.3.1, which notes no names | 9.7, 12.5, 20.5 ms | 8.7, 12.0, 19.5 ms |
| The last one above | 22.9, 29.4, 38.5 ms | 16.6, 23.3, 28.6 ms |
| With open addressing, and the folder logged once (in another round) | 13.2, 19.2, 29.3 ms | 11.5, 18.4, 38.6 ms |
| **And one look-up for a buffer that repeats** | 12.9, 18.9, 22.0 ms | 10.6, 13.2, 17.0 ms |

A first listing still pays for the table and the log. And the tracer finds the caller's node for each entry, which takes a system call if a restored process lists from a second thread.

## What is left

- The new result stands under the old name, with status 0. That is [a known issue](../README.md#known-issues).
- Without `--checkpoint-dir` a `stat` is not noted, since on most hosts it does not stop for the tracer.
- If a file goes only after the undo, nothing is kept on a disk that has been full since, or lacked room for twice as much, nor in a tmpfs other than the working folder's.
- Nothing is kept on another host's own disk. Hidden names in a listing are not noted.
- In a job of several hosts, a name that was only listed passes for the job's own if it goes in the very time of the undo.
- A name that the job has not used again after 32 checkpoints is let go.
- The notes of a lost host need a shared hidden folder, and those of its last second may be missing.
- After an archiver, a log with times in it stays in the kept folder.
- A host reads all hosts' undo records if a name that it has seen has gone, even if another host of the job has removed it.
