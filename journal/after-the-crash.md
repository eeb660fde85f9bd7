# From the last survivor's error to its next allreduce

## A shrink on a network that loses packets

An agreement waits for every one of its messages, on four passes over a tree, so a little loss puts a
resend into most levels. Now a node that has missed a datagram in the last 20 s sends each short
ordered message twice (309b354). Notices still go once. The other idea, resending sooner, was not
built: it cannot save the round trip that it takes to know.

Median ms from a crash, with `tocsin-sim shrink --runs 16 --delay-ms 5.5 --loss L` on 512 **simulated**
nodes:

| Loss | Once | Twice |
|---|---|---|
| 1% | 142 | 114 |
| 5% | 276 | 123 |

The gain at 1% is small. Probably many nodes have seen no loss yet in the scenario's 5 s of warming up.

On 32 one-core virtual machines, each adding 5 ms to what it sends
(`faults crash --samples 30 --lead-ms 80 --settle-ms 20`; 15 samples at 5%):

| Loss | Build | Last out | Shrunk | First allreduce |
|---|---|---|---|---|
| 1% | The floor, with `--resend-ms 15` | 17.3 | | |
| 1% | Once | 18.7 | 66 | 181 |
| 1% | Twice | 18.4 | 45 | 155 |
| 1% | **Twice, and TCP resends after 20 ms** (244e62a) | 14.0 | 45 | 116 |
| 5% | Twice, notices too | 18.0 | 44 | 427 |
| 5% | **Twice, and TCP resends after 20 ms** | 14.8 | 60 | 205 |

We take 14 and 18 ms to be two hops and three. Each job draws its own overlay, so read no gain into
the column of the last survivor. The run at 5% with neither change was
stopped at its limit of 40 s: the benchmark was then setting its clocks before every sample.

We had blamed the slow first allreduce on dialling new links. But it grew with the loss, which pointed
to TCP's least timeout of 200 ms. 8dd4d82 lowers that where the kernel allows (6.15 on).
What dialling costs beyond it has not been measured.

## Paths that have gone cold

With more than 256 machines, our test network holds up the first packet to a peer that has not been
spoken to for half a minute, by seconds if many start at once. A shrink is just such a start. Since
2ba9979 each agent sends one datagram every 10 s to its parent and children in the tree of a job-wide
agreement. This was done on the network's description, and not on a measurement. The paths of smaller
groups, of a spawn and of an eviction's vote are still cold.

## Replacements: on demand, or kept warm

In 75108a5 each agent kept one extra copy of the program waiting inside `MPI_Init`. 4076f53 removed it.
`bench/recovery.py crash --crashes 10`, on a quiet 32-core machine, 128 ranks on 16 nodes; median ms
from the kill, in two runs each:

| | Repaired | Restored | A step done |
|---|---|---|---|
| **On demand** | 11.6, 11.0 | 43.5, 42.5 | 44.4, 43.6 |
| Kept warm | 10.7, 10.1 | 41.7, 39.8 | 42.8, 40.6 |

Warm saves 2 or 3 ms of 44, since the start is mostly hidden behind the survivors' agreements. For that,
everything before `MPI_Init` would run an extra time on every node, without knowing its rank. A program
that loads many libraries from a shared file system would gain more; we did not try one. Three quarters
of the time is the restore.
