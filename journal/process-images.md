# Process images

The problem: save a running process and bring it back, with no privilege, with ASLR on, and on Linux 4.18. CRIU needs privilege and DMTCP
a launcher of its own, and neither lets the MPI library keep its state while its connections are rebuilt.
[The code's README](../src/snapshot/image/README.md) has the steps.

## Who does the restoring
A separate static program is the usual way. We restore inside whatever process is already running, here the job's own command, held at its
entry. Ordinary C++ checks the image, opens the files and writes a list of system calls; thirty instructions run the list. So every
foreseeable error is an exception with a message, the planning can be fuzzed, `/proc/self/exe` is right, and there is no second binary to ship.
The image's format holds only memory and descriptors. Threads, timers and handlers stay in the process's memory, and the saved code puts them back.

## Speed
[`bench/images`](../bench/images.cpp), medians of 30 in ms, settings in turn, on a shared machine with a load of 75 ([samples](../docs/data/images)).

| MiB | memcpy | Park | Save | Restore | Restore without huge pages |
|--:|--:|--:|--:|--:|--:|
| 0.3 | | 0.03 | 0.7 | 1.0 | |
| 0.4, in 16 threads | | 1.6 | 1.5 | 9.6 | |
| 128 | 15 | 0.1 | 37 | 44 | 98 |
| 512 | 52 | 0.1 | 153 | 182 | 370 |

Faulting in fresh pages was half of a restore, so a region that is nearly all saved borrows huge pages for the read. Where the kernel has
them turned off, a restore costs 6 to 6.5 copies, over our goal of 5.

We expected that copying into a mapping of the memory file would beat `pwrite`. The copy alone does, at the cost of a `memcpy`. But mapping and
unmapping cost nearly two more, on the rank's own core, so the sum is no less. It would pay only if a rank kept its buffers mapped.

`/proc/self/pagemap` tells which pages the process has written. `smaps` first says which mappings have any, so a large reservation costs nothing.

## Interrupted calls
A handler sees that a call failed with `EINTR`, but not which call: the kernel has overwritten its number.

| To learn it | |
|---|---|
| Decode the instructions before `syscall` | Fails for `syscall()`, and for any wrapper that takes the number from a register |
| Read `/proc/self/task/*/syscall` first | Misses a thread that enters its call just then, which a loop of short sleeps often does |
| **Ask the tracer**, which is there for the files | Exact. It puts the number in the signal's `siginfo` |

The handler then finishes the call itself. `restart_syscall` does that on time, but only until the handler returns, so a second
checkpoint jumps out of its handler into the first one's. Nothing tells when an `epoll_wait` began. So the tracer
[traps each one](bugs/checkpoint-stretches-timeouts.md) that has a timeout, but for the library's own.

The signal is the one that glibc keeps for `setuid`, because a program cannot block it. A thread that is inside the vDSO declines, and is asked
again: its code might not exist under the next kernel.

## Ids
Locks hold thread ids. Scanning memory for things that look like locks could corrupt data, and misses the id in the registers of a thread that
is waiting for one. A pid namespace gives exact ids, but needs user namespaces, which many clusters forbid. So glibc keeps the old ids, and
some twenty system calls are translated. The pid had to stay as well: Python 3.11's asyncio disowns its running loop when `getpid()` changes.

## Clocks
Shifting every clock would break the lease, which a rank compares with its agent's clock, and every sleep until an instant. Shifting none
leaves an event loop's timers days away on a host that booted later. So the precise clocks are shifted together with the deadlines given to the
kernel, and only on such a host or [after a resume](bugs/time-in-queue-spends-programs-own-limit.md). The lease reads the coarse clock, which is never shifted.

## What went wrong
- A `timerfd` that is due reads as disarmed until its interrupt comes. One test hung in 7 of 240 runs.
- We raised waiting signals again by number. That lost a one-shot timer's expiry, and before glibc 2.34 it told the timer thread to exit.
- We took any pipe that the process was started with for the agent's. `program | tee log` then left a wrong log, with status 0.
- `program || exit 1` made a kill look like the program's own error. The tracer now reports how the program ended.

## Standard input
A file only needs its offset. A pipe is spooled by `splice`, so that no byte is ever in the memory of an agent that may be killed, and each
generation is fed from the checkpoint's position. Once the input has ended, the rest is in the image.
