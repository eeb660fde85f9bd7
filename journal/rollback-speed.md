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
Loading into huge pages took 1.4 copies and into small ones 2.4, so a restore at first borrowed huge pages for every dense region. They stayed.
A sweep over 20 fields of 4 MiB then took 45 to 50 ms in place of 21, for the rest of the run: on huge pages the fields are as aligned in the physically indexed caches as they are in their addresses.
Version 0.4.0 therefore gave a restored process small pages again. On a kernel that gives huge ones only on request, that made a rollback of 32 x 512 MiB take over 4 copies.

### The floors
`bench/page_floors.c` with 32 processes of 512 MiB, on an idle machine with Linux 6.18, where a copy took 280 to 340 ms. Milliseconds, in three rounds.

| Pages | Load | Free at the next kill | Together |
|---|--:|--:|--:|
| Small | 812, 749, 722 | 500, 517, 501 | 1,270 |
| Small, faulted in 2 MiB at once | 670, 672, 670 | 473, 517, 461 | 1,140 |
| Small, each piece freed just before its successor is loaded | 1,283, 1,297, 1,317 | In the load | 1,300 |
| Kept by a survivor | 453, 449, 445 | None | 450 |
| Kept, and only the 70% that differ are written | 402, 406, 413 | None | 410 |
| Huge | 570, 598, 602 | 6, 6, 6 | 600 |
| **Huge, and each shifted by a few small pages** | **582, 580, 613** | **21, 21, 23** | **600** |

Freeing and faulting wait for the same locks, so overlapping them gains nothing.

Kept pages would save half a copy more, and the freeing at a job's first kill. That was not built. Private pages pass only to a process that has not executed anything, so the successor would be a clone of a program
that may have damaged its own code and heap, and it would inherit the seccomp filters of every earlier restore. The dead rank and a spare's ranks would still take 330 ms each on their own cores.
Multi-size pages need a setting that only root can make.

### Shifted huge pages
We had thought that a huge page could be moved off its alignment only as a mapping of its own, or by `UFFDIO_MOVE`, which needs Linux 6.8 and splits it. But `mremap` keeps a piece's offset in its first mapping, so a piece
that comes back merges with that mapping again. `image/shifted_pages.hpp` takes a piece away, faults a huge page in at an aligned address, and brings it back to one that is not.
The kernel then maps it by 512 small entries, and still frees it in one step. A random gap of 1 to 16 small pages lies before each, so two arrays have the same colour no more often than on small pages.

- The first try gained nothing. It moved the empty place itself, and `mremap` brought a page table along, which rules out a huge page. Now only the small page before the place moves, and grows there.
- Under emulation it did nothing either. The touch was a read-modify-write, of which QEMU makes the read first, and so got the page of zeros.
- **The slow sweep did not show on today's machines**, not even on plain huge pages: 195 to 201 ms, against 191 to 199 on small ones and 186 to 197 on shifted ones. Their hosts may give them small pages.
  So the cure is shown only by the physical addresses, in `Memory.DenseMemoryComesBackInShiftedHugePagesAsOneMapping`.

`bench/pool.py --checkpoints 0 --kills 3`, in turn on the idle machine. Each figure is one run's median, in copies, or for a node over a copy and a send.

| 32 x 512 MiB | A later kill | The first kill | A node's loss | A step afterwards, over one before |
|---|--:|--:|--:|--:|
| Small pages | 4.36, 4.22, 3.95 | 4.41, 4.03, 3.97 | 1.68, 1.57, 1.71 | 0.96, 0.99, 1.00 |
| **Shifted huge pages** | **2.03, 2.17, 1.92** | 5.90, 3.57, 3.40 | **1.16, 1.25, 1.19** | 1.02, 0.99, 0.98 |
| … with streaming stores | 1.94, 1.74, 2.02 | 4.54, 3.14, 3.45 | 1.23, 1.14, 1.23 | 1.01, 0.97, 1.02 |
| Shifted, of random bits | 2.32 | 3.96 | 1.79 | 1.05 |
| … with streaming stores | 2.08 | 3.45 | 1.60 | 1.04 |

A later kill takes 0.59 to 0.63 s, of which the load is 0.55 to 0.58. So it is at this design's floor, which is the memory's traffic: the kernel clears each page, and it has left the cache before it is filled.
Streaming stores ("images: try streaming stores in a restore") saved 0.025 s with numbers, and nothing with random bits, whose rows differ only by their runs' copies. They were dropped, since a small page is still in the cache.

**What misses the goal.** A job's first kill frees the small pages that the program has faulted in itself, which takes 0.45 s. Its two worst figures are of the first two runs, in which the virtual machine probably had yet to touch those huge pages.
With random bits a node's loss waits 1.2 to 1.3 s for the store to rebuild its images, and then 0.4 s for the spare's load. The two could overlap only if the store handed out an image before it is whole.

**What it costs.**
- The mapping is left under `MADV_NOHUGEPAGE`, since no call takes back `MADV_HUGEPAGE`. That shows in smaps, and lasts on a later host that gives huge pages unasked.
- If the program frees a part of a huge page, the kernel takes it back only once memory is short. Before Linux 5.4 it does not do so for a cgroup, so older kernels get small pages.
- On a host whose memory is fragmented, each fault may compact it first. That has not been timed.

A rank whose forked workers share its pages still gets small ones (`image/pool_memory.hpp`).
