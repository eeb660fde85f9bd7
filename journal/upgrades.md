# Resuming a run after an upgrade

## The problem

A site upgrades Tocsin while a 30-day run waits in the queue. A process image holds the library's memory, and leaves its code in the file. So only that build of the library can go on with it,
and only that build's agent can talk to that library. Release 0.2.0 could then only refuse.

## The options

| Option | Verdict |
|---|---|
| Keep every format readable, and every agent able to talk to every older library | The board, the channel, the tracer's queries, the images and the undo records would all be frozen, or have a reader for each release |
| Always run from a copy in `--checkpoint-dir` | Images would name the copy, and nothing else would be needed. But every agent's code would be paged from the checkpoint disk, whose stall must cost nobody |
| Hard links | Free, but only on one file system and for files that the user owns. And `cp` over an installation changes the link too |
| **Keep a copy, and hand over to it only if the running build is another** | Chosen |

The first four lines of `.tocsin-job` are the only format that every later release has to read: the folder's format, the release, a hash of the build IDs, and where that build was installed.
They stand in the job's record, and not in a file of their own, so that 0.2.0 takes such a folder for another job's, and refuses it.

## The copy

The build has 135 MB, most of it debug information. Only what the dynamic linker maps is copied, which is 20 MB. An image knows a library by its size too, so a library gets a hole in place of the rest.
The image names the library by its old path, where the new build now lies. So a restore that finds another file there looks in the running `mpiexec`'s own folder, and takes what has the saved contents.

`mpiexec --protect --checkpoint-dir ck false`, five runs each in turns, on ext4 and a busy machine:

| | ms |
|---|---|
| Without the copy | 36, 34, 49, 56, 44 |
| With it | 70, 75, 69, 84, 80 |

The host that creates the folder's record makes the copy, so a shared folder gets one, however many hosts there are. On a nearly full disk the run does without: its checkpoints matter more,
and its installation serves as long as that stays. The tests turn the copy off, but for those of upgrades, since some hundreds of them leave a folder behind.

## Release 0.2.0

Its folders have no copy and no label. Their images do list the mapped files, but in a table that only 0.2.0's structures can read, with nothing between the paths. The process's environment is in the image too,
as plain strings, and `mpiexec` has put its own folder in `LD_PRELOAD`. So a search for that string finds the installation with no knowledge of the format.

Asking that installation for its `--version` would not show whether it has been upgraded, since builds on the way to the next release say 0.2.0 too. So its program is searched for the label's first words.

## Each stored format

| What | Its version | A later release |
|---|---|---|
| The folder's layout and marks | The label in `.tocsin-job` | Hands over |
| Undo records | The label, and their own header | Hands over |
| A process image, and a family of them | `TocsImg`, `TocsFam` and a character | Hands over |
| A node's part of a checkpoint, and the shards of `recovery.h` in it | `TOCSINP` and a digit | Must read it, for `recovery.h`: `test_checkpoints_of_last_release.py` |

`scripts/build-release` builds 0.2.0 from the history, so the tests resume what the real release has stored.

## What is left

With a folder on each host, a new host has no copy, and `ssh` or `srun` fails to start the old build there. The user has to copy it.
A script that is restored keeps the old `LD_PRELOAD`, so the commands that it starts later load whatever is installed there now, or get a warning if nothing is.
