# A thawed rank changes files through a mapping or a direct call

**Showed.** Without `--protect`, a host was paused until it had been evicted. When it woke, a store through a mapping and a direct `write` landed before the rank was stopped. The reproducer is `thawed-rank-writes-past-the-gate`.

**Found by.** The outside check of 3982b716, on the operator's tools (model-run).

**Cause.** [The gate](thawed-rank-writes-first.md) stands only in the C library's functions. All else runs until something outside the thread is scheduled.

**A limit** ([proof](../limits.md#a-thawed-rank-without---protect), and `tests/jobs/faults/test_thawed_writes.py`). A timer with a handler [was tried](thawed-rank-overwrites-synced-mpi-file.md), and failed. These were weighed, and not built:

| Option | Against it |
|---|---|
| A timer that sends `SIGKILL`, which no `SIGCONT` discards | A job that is suspended as a whole evicts nobody, and would die |
| The supervisor traces every thread all the time | No debugger could attach, and setuid wrappers would lose their rights |
| Survivors send a datagram that makes the frozen node's kernel kill its ranks, by `F_SETSIG` and a socket filter | It needs a further port on each node, and does nothing if the kernel is paused too, as in a virtual machine |
| Survivors replace the files that the rank had open | Without a tracer nobody knows them, and survivors may have them open too |

A second reader (a model) went through these, and built none. Two more were weighed:

| Option | Against it |
|---|---|
| A timer that sends `SIGSTOP`, for a freezer or a paused machine, where no `SIGCONT` discards it | Each harmless pause would then [show to the program and its wrapper](pause-takes-supervisors-turn.md). It does nothing in the reproducer |
| Take away the right to write from shared mappings when the lease ends | That too needs a thread that runs, and the pause comes first |

So once all of a node is paused with no warning, only its kernel can act before the rank does. Without a tracer or privilege that means a signal, and it must be chosen before anybody knows whether the node will be evicted.

From glibc 2.37 on, `dprintf` probably bypasses stdio's tables. That was not run. A stand-in for it was [tried and taken out](library-own-dprintf-writes-into-result.md).
