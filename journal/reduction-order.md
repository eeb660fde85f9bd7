# Reproducible reductions, wherever the ranks run

## The problem

Sixteen ranks on four nodes lost a node, with no spare, and their sums changed. A reduction goes node by node, and
the replacements were on other nodes. Reading on found a second cause: on one node the algorithm depends on whether
every rank has a core, and the algorithms added in different orders. Version 0.1 fails 13 of the 15 cases in
`tests/jobs/mpi/test_reduction_order.py`. `taskset` does not show the second cause, since the library counts the host's
cores and not its own, so the test program overrides `sysconf`.

## Where the ranks run

- **An order that ignores nodes**, as a tree over the ranks. Unless blocks happen to align with it, every call
  of every job pays for extra hops between nodes. Not built.
- **Take the layout from the repaired communicator's predecessor.** It does nothing for a split, a merge or a restart.
- **A home node for each process.** Chosen. It is the node that the rank had at the start, and a replacement inherits
  it. Reductions and barriers go by homes. Broadcasts, gathers and all-to-alls still go by where ranks run. It is kept in
  a table of exceptions, which is empty until something moves, because a larger process id would lengthen every notice.

A [shared-memory reduction](shared-reductions.md) serves the ranks of one home, if they are still together. `MPI_COMM_TYPE_SHARED` cannot go by homes:
its ranks must really share memory.

## The host's cores

The short way was to drop the test of cores, and use one set of algorithms everywhere. Version 0.1, told that it has
1 core or 1,024, gives the time with the algorithms for a core each over that with those for an oversubscribed host:

| Ranks, cores | Allreduce, 64 KiB | Allreduce, 1 MiB | Reduce, 1 MiB | Reduce-scatter, 256 B | Scan, 200 kB |
|---|---|---|---|---|---|
| 8, 8 | 0.93 | 0.70 | 0.61 | 0.71 | 0.32 |
| 16, 4 | 1.66 | 1.05 | 1.00 | 1.86 | 0.47 |
| 48, 8 | 7.46 | 1.65 | 1.25 | 2.81 | 0.58 |

So either set alone loses badly somewhere. Both stay, and all now evaluate one balanced binary tree
(`collectives/pairwise.hpp`), which halving and pairwise exchange had already done. Halving had also swapped the operands of
a commutative operation, which `max(0.0, -0.0)` can tell. A scan's chain and its doubling cannot be made to
agree. There the chain mostly won on oversubscribed hosts too (its worst was 1.23), so one node always takes it from 1 KiB a rank.

## What it costs

The first form, f55d36c, took the root of a short reduce 130 to 310 ns to write its schedule, against 60 to 120 before.
We had expected that to vanish among the messages. 459e134 brought it to 57 to 118.

The machine's 32 cores had 60 to 100 runnable processes, so **a loss of a tenth or so cannot be ruled out**. These are medians of
the ratio to version 0.1, run in turn, with a second run of 0.1 as the control: about 70 pairs each, over 4 to 22 ranks, oversubscribed and not.

| | 8 B | 1 KiB | 64 KiB | 1 MiB |
|---|---|---|---|---|
| Allreduce (control) | 1.17 (1.02) | 1.04 (0.98) | 1.02 (0.86) | 1.04 (0.98) |
| Reduce (control) | 1.19 (0.99) | 0.94 (0.86) | 0.97 (1.02) | 1.04 (1.05) |
| Scan (control) | | | 0.71 (0.97) | |

Two more series looked at the short ones. One gave 0.97 to 1.31, and the next 0.94 to 1.05. A quiet machine must settle it.

It did: an 8-byte allreduce of 16 ranks on one node had gone from 1.63–1.72 µs to 1.80–1.85 µs. Callgrind showed one cause.
The shared-memory reduction evaluated the tree by recursion, while all other ranks waited, and so its combining took 2,276
instructions a call (summed over the ranks) against 1,231 in version 0.1. A loop with a stack of operands takes 1,145, in the same order.

After a move, ranks of one home talk over TCP. With 16 ranks restarted on three nodes of four, an 8-byte allreduce took
63 µs against 46 for version 0.1 (medians of six), and 1 MiB took the same 15 ms. On a real network the extra hops will cost more.

[The samples](../docs/data/one-machine/reduction-order) are of `bench/fault_free.c`; `old2` is the control.
