# Files that go after the job has used them

**Problem.** A restore does again what the job had done since its checkpoint. If somebody has taken away a file meanwhile, that work may come out differently.
Promise 19 alone allows it, since a slower run would have missed the file too. But the user may have removed the days *because* the month was there, and the undo then destroys the only right month.
Promise 27 pulls the other way: an archiver must not end a job.

## A file that was read

The job will certainly read it again, so the restore is refused before it changes anything (`recording/gone_inputs.hpp`). A resume learns of the reads from the earlier jobs' `reads.*` logs.

- A rollback used to remove those logs at its first step, since a second rollback must not judge them after an undo. Now it renames them, and they go when the undo has ended.
- A resume with nothing to undo, as after a clean stop, looks at nothing. Nor does one whose undo had already begun.
- An edited file is still not compared at a resume: the user may have mended the input that crashed the job.
- The log is not synced. Its write-back starts before the host's next change to a file, or after a second, and nobody waits for it. A `fdatasync` there would be one more for each file that a job makes after a read.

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
- Nothing is kept on a disk that lacks room for twice as much, nor on another host's own disk. Hidden names in a listing are not noted.
- The notes of a lost host need a shared hidden folder, and those of its last second may be missing.
- After an archiver, a rollback copies what the job has written since the checkpoint, and a log with times in it stays in the kept folder.
- A host reads all hosts' undo records if a name that it has seen has gone, even if another host of the job has removed it.
