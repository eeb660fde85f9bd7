# One `srun` for each node exhausts the site's ports

**Showed.** A job of 16 nodes did not start where `srun` may use 30 ports.

**Found by.** An earlier check (model-run).

**Cause.** `mpiexec` runs an `srun` for each node, and each listens on ports of its own.

**Fix.** If fewer than four ports for each host are free in `SrunPortRange`, the hosts share one step. Its `srun` carries only a port and a secret, and each proxy then
connects to the launcher by itself. `srun`'s own streams were tried first, on four nodes of the tests' cluster:

| Tried | Outcome |
|---|---|
| Fewer ports for each `srun`, with no input, output or errors | It listens on three, as before, and as one for four nodes does |
| One `srun` for all | A reset of one node's connection killed all four tasks. And while one task read no input, each of the others got 4 MB, against 31 MB otherwise |
| The same with `SLURM_PTY_PORT` | The tasks lived, but that node's output was lost from then on, and it saw no end of its input |

The proxy calls the launcher, on a port of that range, since a site's firewall must already let that through. The other way round might be closed to a login node.
With one node dead at the start, `srun` gives no task its input and then kills all, so nothing tells the hosts apart but the name in its error. The step is started again without that node.

A step for each host stays the default. There a reset moves the ranks to a host that can still print, and no host depends on another's `srun`.

**Test.** `tests/jobs/launching/test_shared_step.py`.

**Cost.** One `scontrol show config` for each launch on several hosts.

**Left.** Two jobs that start at the same moment on one machine may both count the same free ports. A list that has one node under two names still gets a step for each.
