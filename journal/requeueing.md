# Requeueing from mpiexec

**The problem.** `examples/protect.sbatch` requeued its job only on status 85, so a run that had lost its majority was dropped with its checkpoint on disk. Its stand-by, a shell function under `srun`, never started with `--export=NONE`.
A user's own script had neither.

| Question | Chosen | Instead of |
|---|---|---|
| Whose fault was the end? | Each node's exit names a cause (`NodeExit::Cause`) | The status. A program may exit with 75 too, and a lost checkpoint gives 1 |
| Who requeues? | A parent that `mpiexec` leaves behind | `mpiexec` itself. A stored run is handed over to its own build by `exec`, and that may not know the flag |
| Who stands in for a lost batch host? | Each host's launch proxy, if the launcher does not acknowledge its end | A step on one more host. That has to be started, can be lost with the same rack, and can only guess the outcome from the folder |
| Was it cancelled? | Slurm no longer calls the job running, or the signal came from `slurmstepd` | Any SIGTERM. The script used to tell by whether the shell had got one too |
| When to stop? | At the third try that ends with the same newest checkpoint. Each try leaves a mark in the folder, named after its restart count | A limit on restarts, which a long run would reach. A counter in a file, which several hosts would raise at once |

## What went wrong on the way

- `scontrol update Requeue=1`, for sites that forbid requeueing by default, was first run at the end. Slurm 22.05 refused it once the job had lost a node. It now runs at the start.
- `mpiexec` waited for Slurm's SIGTERM before it exited, so that the script would not go on. The shell got its own signal a moment later, and ran one more line. `mpiexec` now stays for 2 s more.

## What is left

A run that 0.3 has stored goes on under that release, whose proxies do not stand in. If its batch host is lost, it saves itself before the time limit, and has to be submitted again.
