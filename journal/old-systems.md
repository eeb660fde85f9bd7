# Old systems, and other compilers

## The problem

Clusters run RHEL 8 or 9 or SLES 15, and their users have no root. Our binaries needed glibc 2.34 and GLIBCXX 3.4.30, and
the source called four functions that glibc 2.28 lacks. Worse, three things turned themselves off on an old kernel without a word:
a starting rank kept the agent's descriptors, the checkpoint thread shared them, and the trickle detector saw a window of zero.

## Linking for glibc 2.28 on Debian 12

These were weighed on paper, and only the last was built.

| Design | Cost |
|---|---|
| Build on an old system, or with its sysroot | A second toolchain and a second full compile, and packages that CI may not be able to get |
| Carry our own glibc | `libmpi` is loaded into the user's program, which has its own |
| A header of `.symver` lines | It does not reach into `libstdc++.a`, and cannot say which library holds a symbol |
| **Link the same objects again, against stubs of glibc 2.28** | Five more links, and five small files for what the toolchain itself calls |

The stubs are made from this machine's glibc, which keeps every old version. A newer call then fails to link in a developer's
own build. Two traps would pass a check of version numbers alone:

- Since 2.34, start-up code leaves a program's constructors to libc. An older libc would never run them.
- A program names a library for each versioned symbol, and 2.28's dynamic linker insists on it, though Debian 11's does not. So
  `pthread_create` must be asked of `libpthread`. All 718 references were compared, library by library, with the lists in glibc 2.28's source.

libstdc++ is linked in and hidden. libgcc_s is not: a program's exception may unwind through our frames, from an error handler,
and two unwinders cannot share one exception.

## Fallbacks

- **`close_range`**: the descriptors that `/proc` lists, since the limit may be a million; and `unshare` for a thread's own table.
- **`tcpi_snd_wnd`**: `tcpi_rwnd_limited` tells whether the sender had to wait for the window in the last second.
  It errs towards silence, so the window itself is still used where it is known.

## Fortran

Shipping modules for each compiler would need each compiler. So `mpifort` compiles the sources once for any that it does not know.
`libmpifort` needed libgfortran only for a few string operations, which are now loops. flang 19 cannot implement a procedure with
an argument of any rank, but can call one, so `MPI_Sizeof` moved to C++.

## What was run

| Where | What |
|---|---|
| Debian 11 (glibc 2.31), a bare chroot, an ordinary user | The flood model through two crashes, to Debian 12's checksum |
| The same with GCC 10, and again under Linux 5.10 in QEMU | That (on a smaller grid in QEMU), and programs in C, C++ and Fortran, with a crash |
| Debian 11's chroot, as root | 228 tests of crashes, stalls, links, rebuilt programs and file rollback, and the unit tests of images |
| This kernel, answering as 4.18 | `scripts/test-old-kernel`; and [167 gray failures](../docs/data/portable/gray-failures.txt), slow and lossy ports among them, with no promise broken |
| Never | Linux 4.18 or glibc 2.28 themselves, RHEL, SLES, a source build on any of them, or Intel's compilers |

Running on the old glibc found two bugs in process images, which no check of symbols could: 12 of 40 runs failed, and none of 40 after
the fixes. Before 2.32 a new thread can take a signal before its first instruction, and before 2.34 the timer thread exits on a `tgkill`.
Of the 228, one was skipped and four failed, all in the tests themselves: three assumed Debian 12's Python, file names or build folder, and one had a race.

QEMU had to emulate the processor. Of 18 job tests in the first run there, five were skipped and two timed out, still making progress and with no node
wrongly evicted, while the host's load was over four times its cores.

## Speed

`bench/archive.py`, 200 rounds in turn on a busy machine: the archive's time over the ordinary build's, as the median of the rounds with
its 95% interval. [Samples](../docs/data/portable/speed.csv). The last column is `be29644` on eight cores of its own, in
[three runs of 45 rounds](../docs/data/one-machine/idle-be29644.txt).

| Case | Busy machine | Its own cores |
|---|--:|--:|
| 8 B latency, shared memory | 0.97 (0.94 to 1.01) | 1.081, 1.013, 0.984 |
| 1 MiB streamed, shared memory | 1.00 (0.97 to 1.04) | 1.007, 0.992, 0.988 |
| Piles of 8 B messages | 0.99 (0.93 to 1.03) | 1.030, 1.035, 1.055 |
| 8 B latency, TCP | 1.01 (0.99 to 1.03) | 1.004, 1.034, 0.910 |
| 1 MiB streamed, TCP | 1.00 (0.90 to 1.11) | 0.968, 1.021, 0.852 |
| 8 B allreduce, 4 ranks on 2 nodes | 0.95 (0.85 to 1.04) | 1.064, 0.963, 1.103 |
| 1 MiB allreduce | 1.01 (0.94 to 1.05) | 0.972, 0.975, 1.006 |
| Uneven step | 1.01 (0.91 to 1.09) | 0.981, 0.996, 1.002 |
| Start and end of a job | 0.84 (0.80 to 0.90) | 0.806, 0.786, 0.849 |

On the busy machine each median is within the goal of 3%, but five intervals are too wide to prove it. These take each run's fastest batch. Two earlier
series, kept beside the samples, took the median batch: 0.96 to 1.05 in 60 rounds, and 0.98 to 1.11 in 300 under heavier load, where every interval included 1.

On its own cores, **piles of short messages are 3 to 5.5% slower, which just misses the goal**: all three intervals lie above 1. Every other interval
includes 1 or lies below it, but those of the latencies, the TCP stream and the short allreduce reach 10% or more to a side.
