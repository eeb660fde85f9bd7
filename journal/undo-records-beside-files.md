# Undo records beside the files

## The problem

Release 0.2.0 kept the home journal in `--checkpoint-dir`. But people copy that folder, move it and put backups of it back, and its records then miss what has happened to the files since.
[One fix after another](bugs/resume-over-a-lost-run.md) tried to notice that: a register of runs in the working folder, a mark there that was renamed at every commit, an extended attribute for runs that had finished,
and guards that judged each file that a resumed job touched by its time. Two wrong answers remained. A run that had finished from a copy looked like a working folder that the site had emptied,
and a loss of power could hide that a backup lacked the last seconds.

## The rule

The records describe the files, so they lie with the files. Every job of a run then writes to one journal, whichever copy of the checkpoints it was given.
The journal has a mark for each checkpoint that it reaches back to. A checkpoint without one is refused, unless the user gives `--adopt-files`. The table is in `agent/protect/journal_verdict.hpp`.

A backup of the checkpoint folder that 0.2.0 had to refuse now simply works, as long as the records still reach back to it. The price: a working folder that has been emptied needs the flag, where 0.2.0 guessed.

## The journal's name

It must be known before the tracers start, and hosts may have checkpoint folders of their own, some of them empty.

| Option | Verdict |
|---|---|
| A random name, kept in the checkpoint folder | A new host would make a second journal, and each run that was given up would leave one behind. Nothing would tell an old checkpoint that a fresh run had overwritten its files |
| A hash of the two folders | Tasks of an array that use one path on their hosts' own disks would share a journal. That was [a known bug](bugs/namesake-folder-of-later-job-blocks-resume.md) of the register |
| **A hash of the two folders, the command and the variables, kept in the checkpoint folder** | Chosen. A fresh run takes over the old journal and drops its records and marks |

Whether a run is fresh, and whether any journal vouches for its checkpoint, are votes, since a new host knows neither. They ride on the agreement that already chose the run's first stamp.
A new host with other variables still comes to another name. The hosts then exchange lists, as they do when they share no working folder, and all go on using the old journal for its file system.

## Telling a copy

Only a copy that was made while a node was active is in doubt. What shows a copy?

- **A mark's ctime** also moves with `chgrp -R`, `cp -al` and the `touch` that keeps files from a purge. It would refuse the original after a crash.
- **The folder's inode** misses a backup that is copied over the folder.
- **A symbolic link's file handle** came first. But FUSE numbers its handles anew for each mount, so after a power cut the original passed for a copy.
- **A symbolic link's ctime, or else its birth time or handle**, which was chosen: either proves the original, and FUSE's handles are not used.
  `cp` and `tar` make a link anew even where they overwrite files in place, and `touch` and `chgrp` do not.
  `rsync` leaves the link alone, but what it replaces is born later than it was modified.

A node counts as active from its first process, so a spare that was lost no longer makes a clean stop look like a crash.

## A backup over a later run

A clean backup that was unpacked over a finished run used to be accepted, and the job then met that run's other files.

| Option | Verdict |
|---|---|
| The finished run leaves a mark | A job leaves no file behind. An extended attribute is missing on NFS 3, and outlasts the emptying of the folder |
| The stop lists the working folder, and a copy must have the same names | Every stop would walk the tree, and each new `slurm-N.out` would refuse |
| **Refuse if anything was made between the stop and the copy** | A stop costs one symbolic link, and only the resume from a copy walks the tree. What the archive has brought is older than its inode, or newer than the copy |

The user's own file from that time refuses too, since nothing tells it apart. So may a log that `cp -r` has copied just before the journal. The message names the file and `--adopt-files`.
The first attempt refused a backup that lay in a subfolder, an archive that was put back beside a new note, and `cp -r` into an empty folder. So a folder that holds the same journal is skipped,
and the extended attribute came back, but only to acquit: where the folder can have one and shows no later start, nothing is refused.

Times alone proved too little. They missed a file outside the working folder, one with an old time, and one that was only renamed. So a clean stop now lists the folders in which the job has changed a file, and no others.
Walking those folders' subfolders was rejected, since one may be the user's home. A sticky folder such as `/tmp` is left out. A backup that merges with a later journal shows by a mark that is younger than the last start, or by a `clock` that has shrunk.

## What went wrong on the way

- A renamed folder first failed the next checkpoint. That ended a job which could have finished, and renaming the folder back would have broken the records that had been made meanwhile.
  Now the journal notes a renamed checkpoint folder, and a working folder may be reached through a link.
- The test for that rename was a `stat`, so a stalled checkpoint disk held up checkpoints in memory. It now reads the descriptor's path in `/proc`, which may miss a rename by another client of a file server.
- A job could no longer rename or remove its own working folder, which 0.2.0 allowed with a checkpoint folder elsewhere. The journal now moves up out of the way, and the launcher looks for it there.
- With nothing shared but the output's file system, the resuming hosts may all have been lost before a journal was made there. The old guards caught that by the files' times.
  Now the first change on that file system finds the journal, lists it and ends the job, and the next resume undoes it.

## What is left

A later run's file can go unnoticed beside a backup in a folder that no job had written to before a clean stop: always outside the working folder, and inside it if the file has an old time or was only renamed.
A job that removes empty files from its checkpoint folder removes the marks that confirm its checkpoints, and cannot resume until the next is on disk.

## Cost

A commit no longer renames a mark, which on a file server was one more round trip for each. A checkpoint makes and syncs one empty file, after the ranks have gone on. Neither was measured.
