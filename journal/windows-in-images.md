# Saving the memory that a node's ranks share

Windows, links and the memory of collectives were saved by whichever rank asked first, as private memory. The library shared them again after the restore.
That second path had four bugs: [no checkpoint at all](bugs/shared-window-prevents-every-checkpoint.md), [lost attributes](bugs/rollback-makes-read-only-window-writable.md),
[guard pages](bugs/guard-page-in-window-spoils-every-checkpoint.md) and [twice the memory](bugs/rollback-needs-twice-the-memory-of-a-window.md).

## Who saves

| Option | Verdict |
|---|---|
| The last saver again | Not built. That rank may have freed the region, and a restore gives regions new names, so each rollback would lose the still segments |
| The lowest rank that maps it | Not built. One thread saves a window that 128 ranks have filled, and rank 0 gets all of its links |
| **A share for each rank that maps it**, in units of 2 MiB | Chosen. The two ends of links take turns, so each of 128 ranks saves at most 64 |

The shares depend on all the ranks, so the agent answers none until all have asked. To send them after the parking would avoid that wait, but a parked rank cannot allocate.

## How it comes back

| Option | Verdict |
|---|---|
| Keep the private copy, and have the library apply the attributes | Not built. It needs a second copy of all the code that applies them |
| Unpack straight into the shared file | Not built. Unpacking happens before the image is known to be intact, and it counts on fresh pages being zeros |
| **A kind of region in the image**, which the restore's script moves into the file piece by piece | Chosen |

| With a window of | Before | After |
|---|--:|--:|
| 32 MiB, on each of six nodes: checkpoints confirmed by the 16th pause | 0 | 15, and the 16th was under way |
| 400 MiB: the peak of a rollback | 814 MiB | 423 MiB |

Without swap, the holes of a window are now left out, as those of other shared memory are.
