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

## What is left

A wrapper that runs a short `mpiexec` and then the rank's program used to be saved from then on, and is now refused: at that moment it looks like any other chain.
