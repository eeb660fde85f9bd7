# A script of steps leaves what the plain script would

**The problem.** [The first `--step`](job-steps.md) worked out a script's past from the times of marks and the lines of a log. Models that tested it as users would found 24 faults, of which 16 lost data or gave a wrong answer, most after one plain requeue. Two sets of patches had not ended them.

**The rule.** A script that is stopped anywhere and run again leaves the bytes of the same plain commands, or is refused before it changes more. Each step writes down what happens when it happens, and the verdict is a pure function of those records.
A model of the design passed 200,000 random scripts before any C++ was written. `test_protect_generated_scripts.py` does the same to the real `mpiexec`, with the plain script as its oracle.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| What orders two steps? | An id, drawn at each start, that later steps record | Times of marks, which copies and clocks change, and which a failed step did not leave |
| What is printed again? | The launcher's copy of what it delivered | The transcripts by their clocks, which gave another order than the next step had read |
| What did a rollback void? | Each piece of a transcript has the stamp of the last cut, set while its rank is parked | A marker at the flush, since ranks may print again before the forwarder gets to it |
| How does a file lose its repeats? | It stays live, and is cut back at the end if the copy proves that all of it is the step's | Holding output back until a checkpoint. A serial step would show nothing until its end |
| And a pipe? | The step ends with 85, and its skip is exact | Dropping as many lines as were repeated. That is right only for a program that prints no timings, and needs each rank's position at the launcher |
| Which streams are never cut? | Those that the nearest shell has too, and pipes with standard error | Those of the outermost caller. A driver in Python that captures a script would have met the 85 |
| When does a copy go back? | Over contents that this step or an earlier one has found or left | Over any file that this run has refilled, as in the model. That would destroy a plain command's new edit |
| Who waits for a stopped step? | Steps of the same shell | All under the same driver, whose other cases are independent |
| Which files does a step watch? | What earlier steps printed to, through a pipeline too | Its arguments as well. The skip of `rm -f out*` would then remove a later step's equal results |
| How are wildcards explained? | By files born while this step or a later one ran | The tracer's list of changed paths, which exists only for local disks. Naming the difference and skipping would pass an edited parameter |

## Wrong guesses

- That a checkpoint's carried files would overwrite an earlier step's copy in `$TMPDIR`. The restore took the copy for somebody's edit, and went on without the later step's lines. 2 of the first 24 generated scripts showed it. A resume now removes such a copy first.
- That the launcher's copy would do for every run that is no step. It ends when the batch host is lost, and the hosts finish. So `--requeue` keeps transcripts too.
- That the copy could be written in line. A stalled checkpoint folder would have stopped all output, so each write waits at most a second, and then goes on in memory. Nor may the agent hold that file open, since closing it then blocked an exit.
- That a step which has failed is stale like any other. With nothing saved it has nothing to be stale, and begins again.
- That two steps which run side by side begin in the same run of their script. The model had no concurrency.

## Real programs

Each ran once under Slurm 22.05, on three hosts that were network namespaces, with two ranks and a spare. The solver met a killed rank, a stop with a requeue, a lost host and a preemption, in that order. Neither script was refused, and running it once more changed no file.

| Script | Steps | Against the plain script |
|---|--:|---|
| OpenFOAM's damBreak, from `rm -rf processor* 0.*` to a count of its log's time steps | 7 | All 3,813 files the same, but for the times, pids, hosts and paths in the logs |
| LAMMPS, whose input one step prints and the next edits | 4 | All 6 files the same, but for the times in the logs |

## What cannot be told apart

| Histories | Result |
|---|---|
| A step put in, or one added last, when the steps share no caller | Skipped |
| A deleted line, or a branch not taken | Skipped |
| A dependent job, or an unrelated one in that parent folder | Refused when it is submitted again |
| An intended `timeout`, or a stop | The later steps wait |
| A run's own bytes, or the same from a command that is no neighbour | Not printed again |
| Repeats in a file that others write too | They stay, after a mark |

A file is cut back only after its size has been checked once more, but no call does both at once. A line that another program appends between the two, as its first there since the step began, is lost.

## Cost

A step makes about ten small synced writes, and reads each neighbour's record. Its folder holds its output three times, where it held it twice. Any other run with a folder holds one copy of what it prints to files.
