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

## What stops, and what is read

Each node has a tracer, `tocsin-tracer`, that follows the ranks with ptrace, under a seccomp filter.

- **Debuggers, `strace` and LeakSanitizer cannot attach to a rank, and setuid programs gain nothing.** Start `mpiexec` inside a setuid container, not the other way round.
  `strace`, `gdb`, `perf` or Valgrind as a rank's wrapper is refused at once. To profile a protected job, run `perf record mpiexec ...`.
  A host must allow ptrace: Yama's scopes 2 and 3 do not.
- **Time.** Most of a rank's writes to a busy file [do not stop](../docs/protected-files.md#writes-that-do-not-stop). Any other write takes 30 to 50 µs longer ([measured](watching-files.md) on a busy virtual machine).
  [Later fixes](cost-of-fixes.md) have added 10 to 50%.
  Some other calls stop for the tracer too, such as `kill`, `dup`, `chdir`, `readlink`, an `mprotect` that allows writing, and with `--checkpoint-dir` also `stat` and `access`. MPI's own do not. On a networked file system, and with `--checkpoint-dir`, each record is also synced.
  In a job of several nodes `fstat` stops too, once a process has opened a file in a folder that it can write, on a file server or with `--protect-ignore`.
  Each byte that is written to a file is hashed, and a rollback reads all that has been written since the checkpoint ([measured](proving-whose-bytes.md#cost)).
- **Checksums.** With `--checkpoint-dir`, a checkpoint reads each MiB of an output that its host has changed since the last, while the ranks are parked. It reads an output whole when the job first changes it, and in a job of several hosts after a rename.
  A resume reads each output whose inode or ctime has changed, and compares all of it ([how](output-checksums.md)).
- **Turns.** Calls that create, remove or rename take turns, across nodes, if they name the same path. One that removes or renames a folder or a link runs alone.
  A node's other calls share their locks and syncs if they come together. When 16 ranks each create, rename or remove a file, an NFS 3 server gets about 3 times the calls of an unprotected job, and an NFS 4.2 server 3 to 7 times.
  For a rank that acts alone it is 6 to 16 times, and to append by reopening takes 2 to 4 times ([counts](shared-turns.md)).
  With several hosts, the tracer makes, renames and removes files on a file server [by steps that can be fenced](harmless-calls.md#the-programs-calls), which adds up to four calls. For a moment, other hosts find a new file under neither name of its rename.
  On NFS the tracer reads [past the client's cache](client-caches.md), so each small overwrite takes two more calls.
  If a file server keeps failing the tracer's look-up of a path, the program's call fails with that error.
- **Space.** Old bytes are copied before they are overwritten or truncated, once between two checkpoints; appending copies nothing.
  The hashes take 0.2% of large writes, and at most about 3% of a file for small ones.
  A file that a rollback has replaced takes its space twice until the job ends. A file that is
  mapped shared, for writing, is copied whole at each checkpoint. A removed file keeps its space, by a hidden link, until the next is confirmed.
  It is copied instead if the job has it open, or if it is on a file server and is small or locked.
  One that still has another name is copied instead, once, unless the removed name is new. So stage large inputs by symbolic links, if the job removes them.
  A node lists a folder before it first changes a name in it, once between two checkpoints. On NFS and on local disks other than ext4, one that removes or renames an old name also records 10 bytes for each entry.
- **A hidden folder**, `.tocsin-undo-JOB-TAG`, in the working folder and near the top of each other file system that the job writes to. The program
  does not see it. It goes when the job ends, but stays if every process of the job is killed at once; then remove it, unless the job is to resume.
  With `--checkpoint-dir` it stays until the run has finished, and lies in that folder if the working folder cannot be written. A run that begins afresh with the same command and variables reuses it. Otherwise remove it with `DIR`. Before any removal, save what is in its [`kept`](../docs/protected-files.md#other-peoples-changes).

### Writes that do not stop

After a rank has written to a file 32 times, or 512 KiB, its further `write`, `pwrite` and `writev` calls through that descriptor's number run without the tracer. It asks for that again, by one stop, after a checkpoint, a second's pause or a new `open`. That includes the calls of stdio, C++ streams, Fortran and HDF5. [Measurements](covered-writes.md), and [later ones](rewrites-and-shared-files.md).
From then on, so do all its writes to a file that it has just made, while nobody else changes that. So do its writes to `/dev/null`, and from Linux 6.4 on those of up to 4 KiB to a pipe that has room, such as standard output.
For that, Tocsin patches those three functions in the rank's copy of the C library. A wrapper in `LD_PRELOAD`, as an I/O profiler has, still sees each call. These writes still stop:

| A write | Why |
|---|---|
| Over bytes that the file had at the checkpoint, for the first time | They have to be saved |
| Over earlier bytes, unless the disk is local, the descriptor can read, and they are just the rank's last write there, of at most 16 KiB | The tracer looks for an edit |
| Under 64 KiB, on a file server or with `--checkpoint-dir`, while syncing each record takes under a twentieth of the time. On a local disk, a busy rank's new file is exempt | A log's lines then stay provable through a loss of power |
| By a raw system call, of over 48 MiB or 8 pieces, by a forked child or a command, or while another thread of the rank is writing | It does not reach the fast path |
| To a file with hard links, or through a descriptor that `mpiexec` was started with | The tracer has to see each |

A node that falls silent within a second of such a write counts as lost in the midst of writing. What somebody else writes to the file while the rank is busy with it may be *unknown* to a rollback, and is then kept.
