# A stored run that meets other paths and other hosts

A model, testing as a user would, found thirteen ways in which a stored run went wrong after a move, a restore or a change of hosts. Most had one of three causes.
The options below were weighed by reading the code. Only the chosen ones were built, so there are no timings to compare.

## Stored paths

The manual has the user leave a link in the place of a moved folder. System calls then work by the old paths, which is why a simple test passed.
But the tracer files what it knows by real paths, so each lookup of an older note missed: hidden folders, states of outputs, inputs, `--same-files`.

| Option | Why not |
|---|---|
| Translate the working folder's prefix, which the launcher knows | It misses `mv output /big; ln -s /big/output .`, the most common move of all |
| Resolve each stored path | A link on it may be the job's own, made after the checkpoint in the place of a folder. The undo would then follow what it has to remove |
| Tell those links by their times | A copy or an archive has new times |
| **The job marks each name at which it changes a link or renames a folder. Any other link on a stored path is a move** | Chosen. It needs no list of moves, so each host and each later job comes to the same answer |

Paths that hold links on purpose, such as the way to an input, are left alone, or a repointed link would pass. So are the notes of a host's own disks, which its ledger knows by their old paths.

## Links to outputs

The first idea was to note them with the links to inputs, in the checkpoint. That misses a link that the job first used after its last checkpoint, and a run that goes back to its start.
So the note is in the journal, and is written before the first change through the link.

Following the link in every case would be right for a full copy, but a restored process opens its files by their old real paths. So it is followed only if the old folder has gone.
A running job whose link is pointed at an empty folder, as when a disk fills, is not ended by a rollback: a slower run would have written there too.

## Finding the run

The name of a journal was a hash of the command and all variables. Leaving the variables out would make one run of the tasks of an array that have `--checkpoint-dir` at one path of their hosts' disks.
Leaving out only some fails since `--compare-variables` may change from one resume to the next. So the name stays, and the journal has a note of its run, which a new folder compares as a resume would.
