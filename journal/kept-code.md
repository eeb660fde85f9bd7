# Keeping a run's code in its folder

**Problem.** An image leaves out the pages of mapped files. WRF was stopped, `libz.so.1` was replaced by another build, and the resume exited with 127 and
"put the original back". An ordinary user cannot do that in `/usr/lib`, and sites patch during the very maintenance for which runs are stopped.

**Rule.** The folder holds each file of code that its checkpoints' processes have mapped, once, under its checksum. A restore maps the original if that is unchanged, and otherwise the copy.

## The options

Only the chosen ones were built. The others fail on a case that needed no measuring.

| Question | Option | Against it |
|---|---|---|
| Where the bytes go | Into each image | 128 ranks of a node would each save the same hundreds of megabytes, in the pause |
| | **Files in `DIR/.tocsin-code`** | A checkpoint can be on disk before they are. A stop waits for them, and a crash in that time leaves things as they were before this change |
| Who knows the files | The list that a rank sends in `MPI_Init` | It lacks wrappers and children |
| | `/proc/PID/maps`, read by the agent | The process has run on since it was saved |
| | **The images' own tables, read by a thread of the agent**, and that list too, for ranks that may move here | A few small reads for each process and checkpoint |
| Who copies | The first node | Other hosts have other programs, or folders of their own |
| | **Whoever first makes the file's draft** | The draft is named after the job and the view, so that a lost node's is taken over |
| How much of a file | The loaded segments, as for Tocsin's own libraries | A program that maps a library to read its symbols would get zeros, with no error |
| | **All of it** | Debug information takes room |
| A `noexec` mount | Refuse | Scratch file systems are often mounted so |
| | **Copy into memory** | Each process has its own pages, and later images hold them |

A node lists the folder once for each checkpoint, so a purged copy is made again. One node of each job checks all the copies.

Two ranks of Julia map 534 MB of code. In three alternate runs on a busy machine, their first pause took 103 to 192 ms without copies and 130 to 211 ms with them,
though no copy begins before it ends. Later ones took 51 to 98 ms and 43 to 76 ms.

## A rebuild is not maintenance

Somebody who has mended a bug and runs the same command wants the new program. A notice in a batch log would be read after the allocation is spent. So a rank's own executable
is still refused if the user owns the new file, and `--same-files` asks for the old one. A library cannot be judged so, since `conda update` and `make` leave the same traces.
The run goes on with the old one, and names it once.

## What is left

- A host whose own folder is new, and whose libraries are new too, has nothing to map. The job goes round it.
- Locales count as code up to 16 MiB, since each process checksums its code in its first pause. An archive of all locales is still an input, and is refused if it changes.
- Copies of code that the job no longer maps stay until the run finishes.
