# One identity for each process, and one clock for each family

**Problem.** A restored process has a new pid, start time and processor time, and on another host another monotonic clock. Version 0.3.0 kept the old values in each
process's own memory. An outside check found eight wrong answers that all came from that: the values were lost at `execve`, and two processes could disagree about a third.

| Option | Outcome |
|---|---|
| Namespaces for pids and time | Not usable. Many sites forbid user namespaces, and Linux 4.18 has no time namespace |
| Let the tracer answer only `getpid` after `execve` | Tried in a study: one reproducer passed, but `raise` then failed with `ESRCH` |
| Load the translator into each new program | Not tried. It would slow every command, and miss those that are linked statically |
| End a child whose pid is taken, and fork again | Not tried. Another thread's `wait`, or a handler of `SIGCHLD`, could see the first child |
| One table in the tracer | Chosen |

**Ids.** The manifest has each member's `Identity`, from which the tracer makes `KnownIds`. A process's translator still takes the frequent calls, but asks the tracer for
any pid but its own. `family/id_calls.cpp` lists the calls with an id. The tracer edits their arguments, and puts the program's back as each call returns, because an
interrupted `wait4` may be made again after the next restore.

The code for images needs real ids, also in a command whose `getpid` the tracer answers. An inherited filter cannot exempt a library that is loaded later. So the tracer
knows those calls by the eight bytes that follow their `syscall` instruction.

**Clocks.** Hiding the vDSO from a new program would be simplest, but every reading of any clock would then stop for the tracer. So the tracer adds a short function to
the end of the program's vDSO, and hides that only if it has no room.

**Left as it was.** `readlink /proc/self` gives the real pid. It is the one way for a restored process to learn the pid that `process_vm_readv` needs.
