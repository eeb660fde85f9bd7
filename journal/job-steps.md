# A job script of several steps

**The problem.** A requeued script runs again from its top, and `decomposePar -force` then deletes the first allocation's results. The obvious cure,
`mpiexec --protect -n 1 ./chain.sh`, ran to its end with status 0 and never took a checkpoint.

| Question | Chosen | Instead of |
|---|---|---|
| What is saved? | Each step, as a run of its own | The whole script, with the inner jobs joining the outer run. The shell would have to be saved while no rank has called `MPI_Init`, and the job's size would change between steps |
| How is that typed? | `mpiexec --step DIR` | A shell function of five flags, which the manual had. No default can be right, since only the user knows that the folder is a step's |
| Which finished steps are skipped? | All, but for those that may be stale | Those of this batch job alone, as under `--requeue`. A script that was submitted again after a `scancel` would fail at its first step |
| When is one stale? | One of its predecessors has run since it finished | Judging only by what this batch job has run, which [the next submission forgot](bugs/stale-step-skipped-on-second-try.md) |
| What does a skipped or resumed step print? | Its earlier output, unless the stream still has that | Nothing, which [left `>table` empty](bugs/skipped-step-empties-its-output.md) |
| Which inner `mpiexec` is refused? | One that can still claim its rank's channel | Any that sees `TOCSIN_PROTECT`. That is also set in a batch job which a rank has submitted, and for a short tool that a program runs between two checkpoints |
| Who fails? | The outer job, by an abort on that channel | The inner `mpiexec` alone. OpenFOAM's scripts send its message to a log and go on, so the run would count as finished |

## A whole run

One `sbatch`, as an ordinary user under Slurm 22.05 with a limit of one minute, ran OpenFOAM's damBreak in five steps, from `blockMesh` to `reconstructPar`. The solver had four ranks on two hosts, and a spare.
After the first requeue, one of its libraries was replaced by one that gives other numbers. A reader kept the newest outputs locked and mapped, and an archiver moved or copied each folder once [`tocsin await`](await.md) had released it.
Nobody typed a command. The hosts were network namespaces on four cores of a busy machine, so the times mean little.

| Further faults | Requeues | Seconds | Archived files | Missing, extra or different from an unprotected run | Folders taken before the solver's end | Reads, and those that changed while held |
|---|--:|--:|--:|--:|--:|--:|
| A host loses power | 5 | 317 | 1,896 | 0 | 550 of 598 | 7,747, 0 |
| The batch host loses power, and later a rank is killed | 5 | 311 | 1,896 | 0 | 514 of 598 | 7,714, 0 |

Each was run once, and both jobs completed. Every resume lists the outputs that the archiver has moved away, which is noise in such a run.

## What is left

A wrapper that runs a short `mpiexec` and then the rank's program used to be saved from then on, and is now refused: at that moment it looks like any other chain.

One `srun` for each node can still exhaust a site's ports. d6db30f1 shares one where they would run out, and was rejected on reading: it asks `scontrol show config` at every launch, a node that is dead at the start ends the shared step, and that `srun` is a single point of failure.
