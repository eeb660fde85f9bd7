# One `srun` for each node exhausts the site's ports

**Showed.** A job of 16 nodes did not start where `srun` may use 30 ports.

**Found by.** An earlier check (model-run).

**Cause.** `mpiexec` runs an `srun` for each node, and each listens on ports of its own.

**Fix.** Not fixed. Two ways were tried with `srun` itself, on four nodes of the tests' cluster. Both failed there, so neither was built into `mpiexec`.

| Tried | Outcome |
|---|---|
| Fewer ports for each `srun`, with no input, output or errors | It listens on three, as before, and as one for four nodes does |
| One `srun` for all | A reset of one node's connection killed all four tasks. And while one task read no input, each of the others got 4 MB, against 31 MB otherwise |
| The same with `SLURM_PTY_PORT` | The tasks lived, but that node's output was lost from then on, and it saw no end of its input |

So one step needs a connection of Tocsin's own from each host to the launcher, which is a new design.
That was built, in about 330 lines, for sites where too few ports are free, and was not merged. Reading it showed three costs. Every launch on several hosts would first ask the controller for its configuration.
A node that is dead at the start kills the step of all, and only the wording of `srun`'s error tells which it was. And the one `srun` is a process whose end costs every host.

**Test.** [`srun-per-node-exhausts-ports`](../../tests/known_bugs/operating/srun-per-node-exhausts-ports), which is expected to fail.
