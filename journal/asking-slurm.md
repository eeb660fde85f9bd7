# Slurm as sites run it

**Problem.** Every test used `proctrack/linuxproc`, no `GraceTime` and a controller that always answered. Models, testing as users would, changed each of those, and found nine bugs.

## Questions

Four places ran `squeue` or `scontrol`. One cleared the user's filters, two retried, and three took a failure for an empty answer.
`launch/slurm_controller.hpp` now serves all. "Invalid job id" and a missing command are answers: Slurm has no such job. Any other failure is none, and each caller then does what loses nothing.

The time limit is still watched by two processes, since the one that requeues must outlive a hand-over to an old build. They share one schedule of questions.

## Signals

| Plug-in | Signals |
|---|---|
| `proctrack/linuxproc` | Every process of a step |
| `proctrack/cgroup`, the default | Only the step's task, which is our launch proxy, and the batch shell |

So the proxy relays, and [the agent is the witness](bugs/signals-do-not-reach-ranks.md) of whether the ranks have had the signal already.
Slurm's SIGTERM is relayed under another number. Under its own it could merge with the one that Slurm sends to the agent, and the ranks would then get two.

| At Slurm's SIGTERM, without `--protect` | Verdict |
|---|---|
| Always stop the whole job | `scancel --signal=TERM` of one step would end a job that can lose a node. Not built |
| Always give only this node's ranks their time, and then leave | A node with no handler would leave at once, and fail the others' last messages. Not built |
| **The first for a job that cannot lose a node, and the second otherwise** | Chosen |

## After a requeue

| Option | Verdict |
|---|---|
| Return 2 s after Slurm's SIGTERM, as before | A shell with a trap goes on |
| Kill the script | Slurm then kills whatever else it runs, such as another job that is saving itself. Not built |
| **Wait to be killed, or for the shell's end** | Chosen. It costs `KillWait`, 30 s by default, of the two minutes that Slurm holds a requeued job anyway |

## What is left

- A script that runs `mpiexec` in the background, and whose `wait` is cut short by its trap, still goes on.
- A job with `--hosts localhost`, if Slurm knows the host by no such name, is no step.
- `--signal=TERM@N` in a step that takes no checkpoint ends that step with 1.
