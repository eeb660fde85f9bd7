# Uneven slots, several programs, and other launchers' flags

## The problem

Version 0.2 dealt ranks in equal blocks of one program. `--hostfile` with `slots=4` on two hosts started 2 ranks where other launchers start 8, and said nothing. Slurm's `4,1` started 3.
A PBS node file became one agent for each line, so parity went to the host that it was meant to protect. A heterogeneous `salloc` ran one rank on the login machine.
`a : b` was refused, and so were 16 of 16 everyday command lines.

## Choices

**Blocks of any size, but still consecutive.** The library already took each node's count from the agent, so uneven blocks needed one vector in `JobShape`.
It stays empty for equal blocks, so that those keep their description in a `--checkpoint-dir`.

**Dealing ranks to nodes in turn (`--map-by node`) is refused**, unless it comes out as consecutive blocks. A logical node is a range of ranks in the agents, the board and the reductions.
The alternative was to accept the flag and only spread the counts. That would change which ranks share memory without a word, so the error names `--rank-by slot`, which asks for just that.

**Fewer ranks than slots** fill the hosts in order, as in Open MPI and MPICH. With Slurm's own counts they are spread, as they were in 0.2.
One rule for both was simpler, but would have halved the nodes of an existing `mpiexec -n 64` in an allocation of 128 tasks.

**The launcher plans the layout once**, and sends it to the proxies. Before, each proxy worked the counts out again, and the launcher spliced `--spare-nodes` into the command line when it left a host out.
With several programs there is no one place to splice. A lost host's place in the list now goes to a spare, since shifting the list would hand uneven blocks to the wrong hosts.

**A program is chosen by number.** Each agent parses all the commands from its own command line, and a request to spawn carries only an index into them.
Translating `a : b` into a shell script that switches on the rank needed no change in the agent, and was not built: the agent could not have kept the executables open for a restart, nor told a spawned child's program.

**A colon** separates programs unless it follows an option and is not followed by our flags. 0.2 took it for an argument unless flags followed, so `a : b` ran `a` alone.
Asking whether the next word is an executable was rejected, because a proxy parses its command line before it enters the folder, and could answer differently.

## What went wrong

`a : b` passed every test on one machine and over ssh, and failed on real Slurm: `srun` splits its own command line at a lone colon, even among the arguments of the
program that it starts. The colon now travels escaped.

`SLURM_TASKS_PER_NODE` was taken for the truth. In `sbatch -n 10 --ntasks-per-node=4` it reads `4(x3)`, which started 12 ranks; only `SLURM_NTASKS` says 10.
And `srun -n 2 mpiexec ./model` ran the whole job twice. Both showed only on real Slurm.

The blocks were at first part of a run's identity, so a resume with other slots was refused. But `sbatch -n 100` gets another spread at each requeue.
A resume now takes the blocks from the folder's record, even if that oversubscribes a host. With fewer nodes than before it is still refused.

## Cost

None of this is on a path that was timed. Labelling output copies each line once more, and only when asked for.
The bindings across sockets were tested on a described topology, and on a real machine only down to single threads.
