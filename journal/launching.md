# Launching by ssh and Slurm

**Problem.** A job had to be started on each machine by hand, with a key file copied to all. Users
expect one command. But the usual launcher is the root of the job: ranks write to its pipes and die
with it, and promise 11 says that no node is special.

## The shape

`mpiexec` starts a *launch proxy* on each host, which forks the agent and holds the other ends of its
standard streams. Whatever happens to the connection happens to the proxy alone. Only this was
built. The others were rejected by argument, not by measurement:

| Option | Why not |
|---|---|
| ssh runs `mpiexec --node-index` itself | Ranks get SIGPIPE when the launcher goes; the key needs a file; SIGINT has no way there |
| A tree of logins | Hosts need credentials for each other, and a dead host takes its subtree's output along |
| One `srun` for all nodes | It was built first, and one reset connection made it [kill the whole job](bugs/rebooted-node-ends-slurm-job.md) |
| A port on the launcher, to which proxies connect | One more hole in the firewall, and one more thing to authenticate |

The price of the flat shape is one ssh process for each host on the launcher, for the whole run. It
has been tried with 48 hosts, not with 512. Logins are bounded at 32 under way; that figure is a guess.

Since `srun` merges output by lines and cuts them at 1,024 bytes, messages are short lines in base
64. ssh uses the same, which also sets apart whatever a login script prints.

**Nothing starts until all can.** Proxies bind their ports and report them, learn each other's, and
each tries the next two hosts by UDP and TCP. Then the launcher says go. So a failed launch has
nothing to undo, jobs can share a host without agreeing on ports, `--interface` needs no names on
that network, and the bootstrap protocol is not needed. `tocsin doctor` is this with 64 hosts tried, and no go.

**A slow reader or a dead launcher?** To a proxy both are a full pipe. It should wait for the first
and not for the second, and TCP takes many minutes to tell. So the launcher sends a heartbeat each
second, and after ten silent seconds output that has no room is dropped. I feared that a blocked
`srun` would stop passing on the heartbeats. With a reader that slept for 30 s, all 18,000,000 lines
arrived. Input is sent one block at a time, so neither heartbeats nor a stop wait behind it.

## Measured

`bench/launch.py 48`: 48 hosts as namespaces of one 32-core machine, whose load from other work was
78. Seconds, three runs, to the end of a job of `true`.

| | | | |
|---|---|---|---|
| ssh to one host after another | 11.82 | 12.52 | 15.26 |
| `mpiexec` through ssh | 1.46 | 1.16 | 1.25 |
| `salloc srun true` | 1.12 | 1.50 | 2.05 |
| `salloc mpiexec true` | 2.02 | 2.34 | 1.68 |
| 100 MB of output from one host | 2.37 | 2.57 | 2.03 |
| A blocked UDP port is named | 5.00 | 4.76 | 4.72 |
| An unreachable host is named | 5.08 | 5.10 | 5.08 |

## A wrong guess: the batch host

I was sure that Slurm kills and requeues a job whose batch host dies, `--no-kill` or not, and wrote
the batch script and a test around resuming from disk. The test waited in vain. Slurm 22.05 logged
"Removing failed node h0" and left the step running on the others, where the model repaired itself
onto the spare and finished. That is better than I thought. What is worse is that the job stays
RUNNING with nobody left to end it. A proxy could call `scancel`, but it cannot tell a dead script
from one that is cut off and has more to do, so the documents state the fact instead.

When another node dies and Slurm has not noticed, `srun` waits for it. `mpiexec` therefore gives up
on evicted hosts five seconds after the job's end, and kills its `srun`.

## The tests' daemons

Installing sshd and Slurm adds users, writes to `/etc` and starts services, which running a test
suite should not do. `scripts/unpack-daemons` only unpacks Debian's packages, and each test lays
them over `/usr` in a mount namespace of its own.
