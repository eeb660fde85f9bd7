# A rollback in one pass over the image

**The problem.** From a rank's kill until all ran again took 2.9 to 3.4 copies of the state, against a goal of 2. And a rank with no state cost 39 ms of processor time for a checkpoint
and 46 for a rollback, much of it in its node's one tracer.

## The floor
Milliseconds for 32 processes of 64 MiB at once, in three runs, on an idle virtual machine with 32 AMD EPYC cores. The image is a memory file of huge pages. The program is `load.c` in commit 6a3eb6c5.

| | |
|---|--:|
| `memcpy`, which is one copy | 65, 63, 58 |
| Check the image, by `pread` into 256 KiB and XXH3 | 68, 60, 57 |
| … by hashing a mapping of it | 23, 24, 24 |
| Load it into fresh huge pages | 85, 94, 86 |
| … by non-temporal stores from a mapping | 79, 82, 76 |
| … into fresh small pages | 154, 155, 143 |
| **Load into fresh huge pages, and hash each 128 KiB while it is in the cache** | **90, 93, 90** |
| Load into pages that the process has kept | 63, 69, 65 |
| … by non-temporal stores, with no check | 44, 44, 45 |
| Free a dead rank's small pages; its huge pages | 68, 77, 67; 1 to 4 |

The check was a whole copy, and costs nothing as a part of the load. Survivors that kept their pages would save 0.4 copies more, and the freeing of small pages in a job's first rollback.
That was not built. The dead rank and a spare's ranks have no pages to keep, and where each has its own cores all wait for those. A kept process would also pile up seccomp filters.

## Loading before the restore
The check has to come before anything is done on the image's word, and memory does not survive the `execve` that gives a restored process its `/proc/self/exe`.
So the restorer now executes the program first, goes on inside the audit library, and loads the large regions at spare addresses (`image/staged_memory.hpp`). The restore moves them by `mremap`.
The manifest names that program, and so has a checksum of its own. The load overlaps the undo, and other hosts' fetches.
At first each rank began as soon as it had its own image. But the store sets memory aside for all of a host's ranks, and would have counted theirs twice when it made room for the last images.
And at first the overlap was lost on the node that undoes files, since the `execve` waited for its busy tracer. The undo now begins after it.

A rank that has relatives, such as a wrapper script, is forked by the restorer only after the undo. It still takes two passes, of which the first now hashes a mapping. So does one under `ulimit -v`.

## In a job
`bench/protect.py --kills 3 --runs 0` on the idle machine, before and after in turn, three times. Each figure is one run's median, in copies. Other work of the same hour is in the second column too.

| Ranks, nodes, MiB a rank | Before | After |
|---|--:|--:|
| 32, 8, 64 | 3.53, 3.14, 3.51 | 1.83, 2.16, 1.94 |
| 32, 2, 200 | unfinished in 45 s, 3.52, 3.27 | 2.20, 2.04, 2.22 |
| 8, 8, 2,048 | | 1.54 |
| 32, 8, 64, behind a shell | | 2.59, 2.41, 2.43 |

Of the 120 ms in the first row, the kill takes 10, starting the restorers 28, and the load 80. The unfinished run was not explained. It was the first to touch that much of the machine's memory.

**A job's first rollback misses the goal**, at 2.6 to 3.0 copies in the first row, and 3.4 and 3.8 in the second. Its kill frees the small pages of ranks that have never been restored, which takes 1.0 to 1.5 copies.
To overlap that with the load would need room for both. Where the virtual machine had yet to touch the huge pages, the first rollback took 10 copies, twice. The old code took 13 once.

## The tracer's share
`bench/overhead.py` with 2 x 128 ranks, on four cores of a busy machine. Milliseconds of processor time a rank, one run of each.

| | Checkpoint: ranks | tracers | Rollback: ranks | tracers |
|---|--:|--:|--:|--:|
| Before | 3.6 | 4.5 | 11.8 | 8.4 |
| A save's own `open` and `getdents` do not stop; a thread's process is cached; no second parking | 2.7 | 1.9 | 11.9 | 7.0 |
| The early `execve`, with the filter installed only after it | 2.9 | 1.9 | 11.6 | 3.1 |
| Marked `stat`, `readlink` and `mmap` pass in a restored rank too | 2.4 | 1.3 | 11.4 | 1.6 |

One rank now wakes its tracer 21 times for a checkpoint and 45 for a rollback, down from 80 and 182.

With 4,096 ranks on the idle machine, once each, the goals of 8 and 15 ms are still missed:

| | Checkpoint | ranks, tracers, agents | Rollback | ranks, tracers, agents |
|---|--:|--:|--:|--:|
| 32 x 128 | 8.5 | 2.9, 1.7, 3.9 | 18.5 | 13.2, 3.2, 2.1 |
| 512 x 8 | 12.5 | 3.3, 2.1, 7.1 | 20.7 | 13.4, 3.4, 3.9 |

The 39 and 46 ms came from another program on another machine, so only the table before this one shows the gain. The agents' part of a checkpoint is mostly the store's.

**Wrong guesses.** We set out to cure `waitid`, which walks all traced threads. But it is called once for each stop, and most stops were needless: the dynamic linker's search for the restorer's own
libraries, and a save's reading of `/proc`. Nor was the hashing of libraries a cost, except in the first minute after a build.
The second parking was a race: a thread that parked just after a listing was taken for one that had blocked the signal, so all were released. A slow tracer made that likelier.

**What is left** of a rollback is spread out: two `execve` with their dynamic linking (a quarter), and the kernel's compiling of three seccomp filters (a tenth).
A node's one tracer still serves every stop, and its agent starts the restorers in turn.

## Is a restored rank as fast?
With two ranks on the busy machine, these took as long after a rollback as before it, within noise of up to a half: a small and a large `MPI_Allreduce`, an exchange of 1 MiB, a stencil, `MPI_Wtime`, `malloc`, a futex and `fstat`.
None of them woke the tracer. Three things do differ.

- `stat` and `access` by path stop for the tracer, in case the path holds an old pid: 50 µs, up from 0.5. With `--checkpoint-dir` they always stop.
- Where huge pages are given only on request, a restored rank had them and a fresh one did not. See the next section.
- One thread loaded all pages, so they all lay on its NUMA node. An OpenMP rank across two nodes got half of its pages back on the wrong one, in an emulated machine.
  A save now asks `move_pages` for one page in every 2 MiB, and the restore loads each piece under `MPOL_PREFERRED` (`image/numa_homes.hpp`). `mbind` would split the mappings, which `mremap` must move whole.
  We have no real NUMA machine, so the placement is tested and its gain is not timed.

## Page sizes
Loading into huge pages took 1.4 copies and into small ones 2.4, so a restore used to borrow huge pages for every dense region. They stayed.
A sweep over 20 fields of 4 MiB then took 45 to 50 ms in place of 21, for the rest of the run: on huge pages the fields are as aligned in the physically indexed caches as they are in their addresses.
Nothing showed that in the goodput. A restored process now gets huge pages only where it had asked for them, or where the kernel gives them unasked.

On a kernel that gives them on request, each rollback now costs about two copies more: one to load small pages, and one to free them at the next kill.
By the floors above, that is 130 to 170 ns for each page of the whole machine, which points at the kernel's locks and not at the cores. So overlapping the two would gain little.

| Not built | Why |
|---|---|
| Splitting the borrowed pages | Their memory stays contiguous, and so aligned |
| Rotating each by `mremap` | Two mappings for each 2 MiB, which the program could no longer `mremap` itself |
| Rotating each by `UFFDIO_MOVE` | It needs Linux 6.8, and would not save the freeing |
