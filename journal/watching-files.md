# Seeing every change to a file

**Problem.** An undo record must exist before the change, for any way of writing, by any descendant of a rank, with no privilege, on Linux 4.18. And no call's result may change.

| Way | Verdict |
|---|---|
| Wrap the C library | Misses stdio, raw calls and static programs |
| seccomp's user notification | Needs Linux 5.5, and makes a write interruptible: stdio then drops its buffer |
| A SIGSYS handler in the process | The filter outlives `execve` and the handler does not, so children die |
| Copy each open file at each checkpoint | No traps on writes, but a model's history file of many GB is copied every time |
| ptrace, at every call | Built: commit 062cc3b, with `TOCSIN_WATCH=every-call`. Needs no seccomp. It passed the tests of the tracer |
| **ptrace, at the calls that a seccomp filter picks** | Built, and kept |

## The two that were built

Microseconds a call, on tmpfs: medians of 9 runs in turn (`bench/watching.py`, [samples](../docs/data/files/calls.csv)). The virtual machine had 32 cores
and a load of over 100, which makes every wake-up slow.

| | Unwatched | Filter | Every call |
|---|--:|--:|--:|
| A call that changes no file | 0.28 | 0.33 | 59 |
| A write that is not to a file | 0.32 | 29 | 45 |
| Append 4 KiB | 5.2 | 56 | 59 |
| Overwrite 4 KiB, for the first time | 3.2 | 63 | 64 |
| Open, append and close | 7.9 | 109 | 151 |
| Create, write and rename over the last | 24 | 342 | 372 |

With `--checkpoint-dir` each record is synced. On ext4, beside compilers, that left appends and overwrites within the noise, and took the last row from 3.6 ms
to 8.6 ms, against 1.6 ms unwatched ([three runs](../docs/data/files/calls-on-disk.csv)).

Models are worse still for the second, since a rank sends, polls and yields far more often than it writes. Here each rank had a node and so a tracer to itself,
and no checkpoint was taken. One run each, on small grids but for one, [with start-up included](../docs/data/files/models.csv):

| Rank 0 of | Its CPU time, filter | Its tracer's CPU time, filter | Tracer's wake-ups, filter | Tracer's wake-ups, every call |
|---|--:|--:|--:|--:|
| ROMS | 4.9 s | 92 ms | 3,851 | |
| ROMS, 256 x 320 x 30 | 25.6 s | 77 ms | 2,854 | |
| SCHISM | 3.7 s | 51 ms | 931 | 725,560 |
| ADCIRC | 7.3 s | 22 ms | 770 | |
| LAMMPS | 0.8 s | 28 ms | 1,025 | 64,966 |

A rank waits while its tracer works, so the ratio of the two times estimates the slowdown: 0.3% for the large ROMS and for ADCIRC (whose writer rank took 48 ms),
and 1.4% to 3.7% for the runs that write all their output within a few seconds. It leaves out the rank's own share of each stop, and any wait for a core.
The goal is 0.5%, which allows about 100 writes a second on this machine. Wall time could not be measured at this load.

## Why a write stops twice

The tracer also waits for a write to return. That tells it when a cut may be made, and what size and time the job itself left, so that somebody else's change
is noticed even between two writes. It doubles the cost: compare the second and third rows. Without it, nothing short of interrupting a computing
thread says that its last write is over, and an interruption can change a call's result.

## What the program could notice

- **Its own folder.** The journal is taken out of `getdents64`'s results.
- **Ignored signals.** The kernel delivers them to a traced thread, and `epoll_wait` then fails with `EINTR`. The tracer restarts it.
- **The library's wake-ups** are writes to an eventfd. They carry a mark in two unused arguments, which the filter lets pass (`base/unwatched.hpp`).
- **`SIGSTOP`.** `/proc` shows a stopped rank and one that waits for a slow disk in its tracer alike, so the tracer tells the agent which it is.

The tracer is a process, not a thread of the agent, because any thread's `waitpid` would take its stops, and a hung mount must not hold the agent.
