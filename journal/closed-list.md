# A closed list of a process's state

**The problem.** An image held the state that somebody had thought of, and a restore dropped the rest in silence. Outside checks found one piece after another: a sandbox, a socket's timeout, seals, `O_ASYNC`.

**Options.**

| Option | Outcome |
|---|---|
| Add each piece as it is found | Tried for two releases. Each check found more |
| Stop every call that is not on a list of harmless ones | Not built. It needs a table of about 350 harmless calls, and says the same as the next option |
| List the few calls that leave state which cannot be read back, and count every newer call among them | Chosen |

The kernel numbers its calls and the options of `prctl` in rising order, so "newer than this code" is one comparison. Only a call that succeeds counts, since libraries probe for calls that the kernel lacks.

**Where each kind of state is decided.**

| State | Saved | Named |
|---|---|---|
| Kinds of descriptor | `OpenFile::Kind` | Any other, by `device_obstacle` |
| `fcntl` | Flags, locks, read leases, owner, signal, seals, a pipe's size | `F_NOTIFY`, write leases, an owner outside the family |
| Sockets | `SocketOptions`, shutdown, reset | A filter, descriptors or credentials in flight |
| `prctl` and its like | `ThreadSettings`, `Thread`, `ProcessState` | The rows of `tracer/families/unsaved_state.cpp` |
| What threads share | | Descriptors or a working folder of one thread's own, by `kcmp` |
| Users, mounts, network, pids | | `has_changed_user`, `is_in_container` |

**Neither saved nor named.** These change no result: the names of anonymous mappings, `PR_SET_PTRACER`, core scheduling, the size of the futex hash, and hints for reading and writing.
Keyrings count as the host's state, like a ticket cache on its disk. Naming them would end jobs under the Kerberos wrappers of many sites.
[The suspected bugs](../docs/suspected-bugs.md) have the gaps that are known.
