# Job termination: one exit status, with no root to collect it

With no root daemon, nobody is there to collect exit statuses, release `MPI_Finalize` or order a restart.
Yet every node must exit with the same correct status, the failure must be explained once, and no process
may be left. All of it has to work while nodes die.

## Options

Only the last was built; the others were set aside on paper, so there are no numbers for them.

| Option | Drawback |
|---|---|
| Each node exits when its own ranks have | To the rest, a node that exits is a node that failed. Once half are gone the others have no majority, and wait a minute. A spare would leave at once. |
| The lowest live node collects statuses | A second election to get right, and a thousand messages to one node |
| Every node floods "I am done" | A thousand floods; and a spawn can make it untrue afterwards |
| **Rounds of the program's own agreement protocol** | Two agreements for an ordinary job. It is already uniform, logarithmic and tested under faults. |

A vote is eight status flags (`protocol/recovery/status_flags.hpp`), so the status and the choice to restart follow from
the decision alone. Texts travel apart, as announcements of which the earliest prevails.

## What the first design missed

- **A stale vote.** A spare has no ranks, so it votes "all gone" in the first second of a 30-hour run. The
  plan was that whoever requests a spawn flags it, which forces another round. But if the parent's node
  dies, the flag dies with it, and the job could be declared over with replacements still running. So a
  round also repeats whenever it finds a node newly evicted. Found by reasoning, before the code ran.
- **An abort cannot wait for agreement**, which waits for a frozen node for 30 s. Ranks are killed without
  it, and after 1 s more a node concludes by itself, unless a restart is still possible.
- **The node that prints the message can die** between its vote and the decision. The next live node takes over. Between its death
  and its eviction the message can still be lost; the status cannot.
- **Every machine explained the failure** under `--node-index`, at first, so that each terminal would show
  it. In a batch log that is 512 copies. Now one does, and the others have it in their `agent_end` event.
- **A handled death decided the status** if all survivors later exited with 3, though not if one of them
  exited with 0. Now it is 3 in both cases, and the message reports the death as well.

## The reason for an abort

Most programs find a bad input on all ranks, print it on rank 0, and call `MPI_Abort` on all. The first call killed
every rank at once, mostly before rank 0 had printed. Now a rank that calls it flushes its output and waits. All are
killed when all have called it, or after 1 s. A lone `MPI_Abort` so takes 1 s longer; a fatal error takes no longer.

Runs of 30 in which the reason was seen, with `tests/programs/aborts.c` and `tests/fortran/aborts.f90`:

| | Before: C stdout, C stderr, Fortran | After |
|---|---|---|
| 8 ranks, 1 node | 21, 22, 21 | 30 each |
| 8 ranks, 4 nodes | 2, 1, 13 | 30 each |
| 16 ranks, 1 node, on 2 cores with 6 busy loops | 0, 2, 27 | 30 each |
| The same on 4 nodes | 3, 2, 8 | 30 each |

Fortran's files are flushed too. The first try called gfortran's `flush` with no unit, which is meant to cover them all,
and the test's log stayed empty: it skips the units that `NEWUNIT=` gives. The second tried every number from -10 to -1023, and crashed
in any program that had written to a string, as SCHISM does for each error message: such a write leaves a negative unit with no stream behind it.
Now each open descriptor is looked up with `INQUIRE(FILE=)`, which skips those. Running the Fortran library's destructor would also flush,
but it closes units under threads that still use them. A program that has that library linked in statically is not flushed.

## Leaving nothing behind

The parent-death signal kills only the agent's children, so it misses a program behind `sh -c`. A cgroup
or a pid namespace would catch everything, but needs privilege. Instead each rank leads a process group,
and the agent holds both ends of a pipe that is set to send that group SIGKILL when an end closes
(`children/kill_guard.hpp`). So the kernel does the killing, even when the agent is killed itself. The agent
also adopts orphans, and does not exit while it has a child. One case escapes: a descendant that is no MPI
process and has left the group, when `mpiexec` and the agent [both](saved-acceptor-state.md) get SIGKILL.

## Measured

One 32-core machine, shared with builds (load 28). Single runs of
`time mpiexec -n RANKS --local-nodes NODES build/tests/programs/rank_failure wait 77 after_init segv`, and of the
same with `0 after_init never`, from the shell's start to its prompt:

| Ranks, nodes | Success | A crash, with its one message |
|---|---|---|
| 128, 1 | 0.10 s | 0.08 s |
| 128, 16 | 0.08 s | 0.07 s |
| 512, 64 | 0.20 s | 0.10 s |
| 1,024, 256 | 0.40 s | 0.25 s |

`bench/agent/restart.py build 128 NODES 30`, from a death until the last rank of the next attempt is through
`MPI_Init` and a broadcast: median 58 ms, worst 117 on one node; median 40 ms, worst 59 on 16. That includes
waiting until every old process on every node is gone, so that none can touch a restart file. These ranks
are small: one of 2 GiB takes 128 ms to go.

## Known limits

- If no rank ever calls `MPI_Init`, one rank's failure does not end the others. The agents cannot tell such
  a job from one that will handle the death once it has started. See [security.md](security.md).
- A process stuck in the kernel holds up a restart for `--outage-timeout`, and then [costs its node](bugs/first-rank-stall-is-silent.md).
