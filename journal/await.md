# Telling when a file can no longer go back

**Problem.** A forecast's products are made from its outputs while it runs. A file that looks finished may still be cut or removed by a rollback, and nothing told a script when that danger had passed.
An early answer is a wrong one, so the rule came first.

## The rule

The *floor* is the checkpoint before which the undo records have been removed. Every undo checks it, so it bounds a rollback, a fallback, a resume and `tocsin rewind` alike, and it is on the files' own disk.
`tocsin await` returns at a moment when all of this holds (`journal/releases.hpp`):

| Condition | Without it |
|---|---|
| No process on any node had the file open or mapped at the floor, or at a later checkpoint | A writer that pauses looks finished. A reader counts too, since a restore would miss the file once it is moved |
| Its ctime is from before the floor | A write by another hard link, or under `--protect-ignore`, has no record under this name |
| No record names it, or makes, moves or removes a folder or a link on the way to it | `mv days done` leaves the ctime of `done/out` alone |
| It was modified since the run began | Yesterday's file of that name passes for today's |
| The run has made it, renamed it or opened it for writing | A log that `tee` still writes passes for the job's |

Or else the run has succeeded, and the file changed while it ran and not since.

What then holds is that every later rollback or resume finds the file as it was released, and never repeats the work that made it.
Nobody can know that the program will not open it again. If it does, that is a new change, a rollback takes back no more than that change, and the next `tocsin await` waits for it.

## Older checkpoints

| A job keeps | For a file that is awaited and closed |
|---|---|
| The checkpoint before the newest on disk, and the newest after which some rank began an MPI operation | It waits. Promise 22 names these. With a folder, a file is so released two or three checkpoints later than without |
| Two for their age, up to hours old | They are given up, as when room is short. Younger ones take their place |
| One from before a rank fell silent in MPI | It is given up. An idle rank would hold every file until the end |
| The start, in a job with one copy and no folder | It is given up |

The price is that `tocsin rewind` and a crash loop cannot go back past a released file. That is what was asked for.

## Who decides

| Option | Verdict |
|---|---|
| Trap `close` | Every job would pay, and a closed file can still go back |
| Ask the agents, as `tocsin checkpoint` does | A login node needs `srun` and an id, nobody answers between two allocations or after the end, and each question costs a checkpoint. A script that awaits one file after another would fall ever further behind |
| Compare the file's time with the checkpoint's | It misses open files and renamed folders |
| Have every checkpoint write its list of open files | The first answer would come sooner, but each host of each job would make a file for it |
| **Read the journal, and have the lists written once somebody waits** | Chosen. It works wherever the working folder is mounted, and a file that was closed long ago is released at once |

A job that nobody awaits looks up one name at each checkpoint, makes one empty file at its start, two under Slurm, and sets one attribute at its end.
The host of rank 0 applies the same rule to the awaited files whenever the floor moves, and logs `released`.

## After the end

The journal goes with a run that succeeds, and with any job that has no folder. A script's later calls must still succeed after the first kind of end, and fail after a crash that left half a file.
To take a missing journal for success would also release the open files of an unprotected job. So the end is noted on the working folder, in `user.tocsin.finished.UID` or `user.tocsin.failed.UID`, and with no note the command fails.
Where there are no extended attributes, as on NFS 3, the command makes a folder `.tocsin-undo-ends` for those notes.

A run that is stopped, or has failed with a folder, still has its journal, and so the rule still applies. For what that does not release, the command goes on waiting while `squeue` shows one of the run's batch jobs, and otherwise fails.

## Whose word counts

The first rule asked whether *some* run could still change the file. That gave 0 for yesterday's file in three ways, and for a log that `tee` still wrote. Looking for signs of the next job was a wrong guess: a script that prepares, or a controller that is silent, shows none.
Now a run has to vouch for the file, and has to be the run that was asked for.

| Question | Option | Verdict |
|---|---|---|
| Which run? | Compare its end with the command's start | Two clocks. Not built |
| | **The runs that are noted as finished at the first look are earlier ones. A journal counts once its job has been seen to run, or to be queued** | Chosen. `--job` matches the batch job that the run has noted, and needs no answer from Slurm to release |
| Who wrote it? | Ask the kernel whether anybody has it open, by a lease | Only for writers on the command's machine. Not built |
| | The tracer's own sets of outputs | They go with a lost host, and most jobs have none. Not built |
| | Inode numbers | ext4 gives a removed file's number to the next. Not built |
| | **Each host appends checksums of its new paths to the journal, at each checkpoint and at the end** | Chosen: 8 bytes for each path |
| And once the journal has gone? | Keep that list | A finished job must leave no file, and an attribute holds about 400 |
| | **Note the run's start, its end, its batch jobs, and the awaited paths that it has not written** | Chosen: about 50 bytes for each run, and 2,000 in all |

## What is left

- Runs are told apart by their working folders. All that have a journal in a folder above the file must agree, and one that fails holds back the older files of the others.
- A command that first looks after the run's end has left no request, so it takes any file that changed during the run for the run's.
- A file that the run has written, and somebody else then goes on writing, passes for the run's.
- If the hosts do not share their working folder, no list is complete, and files are released only at the end. So are those that the job dates back to before its start.
- If all hosts die at once and the journal is on a file server, a job with its checkpoint folder on that server counts as ended after two minutes. For any other, only `--timeout` ends the wait.
