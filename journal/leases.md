# Stopping a node whose lease has lapsed

Survivors drop whatever an evicted node sends. A file system does not, so the node's own processes must stop before their successors start, inside MPI or
outside it. They cannot wait to hear of the eviction. So they run under a lease, and [no eviction takes effect until 0.4 s after that has ended](lease-grants.md).

The node may not have been evicted after all, and then the program must go on as if nothing had happened.

| Who stops them, and how | What is wrong with it |
|---|---|
| The agent | It may be the thing that is frozen |
| A signal whose handler waits | It reaches one thread, ends every sleep with `EINTR`, and misses wrappers and children |
| `SIGSTOP` | `epoll_wait` and `sigtimedwait` fail with `EINTR`, handlers of `SIGCONT` run, and parents are told |
| A cgroup's freezer | It needs a delegated cgroup |
| **The supervisor, by ptrace** | Debuggers and the tracer of `--protect` are in the way. It may be frozen along with the agent |
| **A thread in the rank, by `SIGSTOP` to its group** | It shows, as above, and misses what has left the group |

The last two ship. The supervisor (`launch/supervisor/lease_enforcer.hpp`) stops every thread below the agent. Afterwards it has calls that failed with `EINTR` start again, and
writes that were cut short go on. What it cannot trace gets `SIGSTOP`. Under `--protect` it stops only the tracer, for which every call that changes a file waits.
If a signal has stopped the supervisor, the rank's thread (`board/lease_watchdog.hpp`) wakes it. The supervisor takes hold, and stops itself again, so that a shell's `fg` still works.
The thread sends `SIGSTOP` only if it still runs 200 ms later.
A stop for want of a lease does not count towards `--stall-timeout`.

## Limits

- A write that the kernel has already taken, as into a network file system's cache, still lands. Under `--protect`, [that is made harmless](../docs/protected-files.md).
- When a whole node thaws, a rank may run for a moment before either of the two does, though it [looks at the lease before each write](bugs/thawed-rank-writes-first.md).
- A clock that stops with its machine extends the lease.
- A node that gives up its lease early counts on its supervisor, which looks four times a second. If that is frozen too, a write past the C library can come up to 0.8 s after the eviction.
- A protected rank has no such thread, and goes on computing, and writing through its mappings, until its next call to MPI or on a file.
- A blocked `sendmsg`, or a `recv` with `MSG_WAITALL`, may return short. So may any write if the rank has to stop itself (a debugger or a freezer holds `mpiexec` alone, or it gets no core for 200 ms), and a wrapper with job control (`set -m`) then sees it stop.
