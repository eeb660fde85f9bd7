# Keeping a checkpoint from before a hang

**Problem.** A job that hangs by chance goes on taking checkpoints, and each removes the one before. [Putting them off](bugs/hang-replaces-last-good-checkpoint.md) works only while every rank sleeps in MPI.
With one rank polling, three flushes later the folder held only the hang, and the whole run was lost. The `scancel` that ends a hung job saves the hang too.

| Option | Outcome |
|---|---|
| Count a rank whose tests all fail as blocked, and take no checkpoint | A master that computes between its `MPI_Iprobe`s would never be saved, and a plain loop would still pass |
| Keep the older version while nothing has moved *before* the newer | The first checkpoint of a hang has progress behind it. Only progress *after* a checkpoint says anything about it |
| Keep the newest version after which every rank began an MPI operation | Right for a partial deadlock. But with one idle rank that is the run's first version, so a hang 20 hours later costs 20 hours |
| Keep the newest after which some rank did | Right for that, and wrong for the partial deadlock |
| Keep both | The first never advances if the slowest rank lags by more than one flush: the version that it has just outlived is gone by then |
| **Keep both, and the successor of the first** | Chosen. A job whose ranks all communicate keeps one, and no job keeps more than three |
| Resume from the fallback by default | A job that computes for longer than an allocation without MPI would never finish. So the user says so, with `tocsin rewind` |
| A flag of `mpiexec` for that | A batch script would repeat it at each requeue. `tocsin rewind` writes one [branch record](histories.md) instead, which the search heeds already |

Operations are counted when they begin. Counting calls that return would be fooled by `MPI_Test` of a null request, or by a probe that keeps finding the same message.

**Cost.** One increment for each send, receive and collective, and two flags in a vote that was held anyway. A coupled job's folder holds two versions between flushes, where it held one.
Its peak is still two, since the older fallback goes before the next flush is written. A job with ranks that stay out of MPI for longer than a flush peaks at three to five.
Once a flush has found no room, such a job keeps only the third fallback: new checkpoints of a job that advances are worth more than the way back from a partial deadlock.
The undo records reach back to the oldest fallback, so such a job keeps every byte that it overwrites until those ranks call MPI again.

## Versions that are kept for their age

**Problem.** Three kinds of doom pass those rules: a loop in which the ranks keep exchanging messages, a rank that has noted a signal and will die of it, and any hang of a job without a folder.
Nothing at the checkpoint tells them from work. So two more versions stay in the folder, chosen by age alone (`protocol/checkpoints/aged_versions.hpp`).

| Option | Outcome |
|---|---|
| Keep one version of a fixed age, whatever it costs | The undo records must reach back as far. A job that rewrites 1 GiB between checkpoints 10 s apart would need 360 GiB for an hour, where it needs 3 |
| Have a crash loop go back to the start of the run | The same, for the whole run |
| Keep the version before in the store's buffers | Every job would need room for three versions in place of two, and two checkpoints of the doom would defeat it |
| Give a job without a folder a private one on the spill disk | It would reuse the flushes, but a killed node would leave its files behind, which promise 14 forbids |
| **Keep two by age, and give them up whenever they are not cheap** | Chosen. Cheap means 16 times their size free, and 16 MiB of undo records at most. Any lack of room drops them for good, since a quota may be hidden |

The age doubles from ten minutes, since a hang is often noticed only the next morning.

**Built, and taken out again.** In b1132692 a job without a folder kept them too, as nameless files on the spill disk. A crash loop or a repeated hang went back to one, and so did a command.
That cured the reproducers, but a rewind within a running job [proved unsafe](bugs/crash-loop-removes-all-results.md).

**Not covered.** A job without a folder has no older version. Nor has one that overwrites or removes more than 16 MiB between checkpoints, or has no room. A hang can outlast any age.

## Trying an older one

**Problem.** A job in a crash loop ended, and named `tocsin rewind`, though a good checkpoint lay in its folder. But the cause may lie outside the job, and [going back then only destroys results](bugs/crash-loop-removes-all-results.md).
Only running the older version tells the two apart, and an undo of files cannot be undone.

| Option | Outcome |
|---|---|
| Always go back, and keep the bytes that the undo destroys | A licence server that is down would cost hours of work, and move the results out of their places |
| Go back one step, and on only if the job then gets further than it had | A rank that polls makes every count of operations meaningless |
| Record the undo, so that the files can come forward again | That would make every trial free. It needs an inverse for each step of the undo, on every host's disks, and was not built |
| **Take files back only for a reason, and otherwise try only what costs nothing** | Chosen (`agent/protect/fallback_choice.hpp`) |

The reason is the tracer's word that a process caught a signal from outside the job before some checkpoint. Then the newest version is flushed, the older one is loaded, and the undo, the inputs and the images are checked as for a resume.
Only then is the branch recorded. The older version's parity is that on disk. Each signal is answered once.

With no reason, the job tries a version only if the journals hold no change between it and the newest. The files then go back to the newest, as in any rollback, and only the processes come from the older one.
No branch is needed, so a trial that fails leaves the newest as it was.

The choice is part of the agreed plan, and all hosts repeat it until there is a new checkpoint. Each try goes further back than the last, so a bug that every run meets still ends the job.

**Cost.** Such a bug can make a job that writes no files repeat its work once for each kept version. An input that was edited after the job had read it is read again as it now is, as in a slower run.

**Not covered.** A job that is doomed by anything but a signal, and has written a file since its last good checkpoint, still needs `tocsin rewind`. A signal is forgotten at a resume, and one that is taken by `sigwait` is not noted.

## The rules as built

A job whose every rollback crashes, or meets `--hang-timeout`, tries the older checkpoints before it ends, and says so. The cause may also lie outside the job, so it gives up no work on a guess:

| If | The job tries | Its files | Its newest checkpoint |
|---|---|---|---|
| A process has caught a signal from outside the job, in this run of `mpiexec` | The last checkpoint before that signal | Go back. What that destroys is [kept](../docs/protected-files.md#other-peoples-changes) until the next checkpoint | Is given up, once the older one has been read and the files and inputs have been checked |
| Not | Each older one in turn | Must not have changed since. Otherwise the job names one, and ends | Stays, until the job gets to another |
