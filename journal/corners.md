# The slow corners of MPI, and crashes on shared cores

All times are from virtual machines with 32 AMD EPYC cores. A *busy host* withheld 4 to 15% of their time, and a *quiet* one under 0.1%.
Ratios are to the best setting of Open MPI 5 and MPICH 5, by `bench/sweep.py 32 --nodes N --seconds 0.006`. Variants were switches in one build, run in turn.

## One stall became milliseconds for every call

On a busy host the unchanged library had a mean of 2.0 on one node and 3.3 on eight. A scan of 8 bytes took 2,661 µs where it takes 1.5, and the peers hardly suffered.
[We had seen that once](measuring-0.3.md), and had not followed it up. Many cases took about 2.7 ms a call, or just over 5 ms for the least batch of two, which was how long a rank spun before it slept.

One late rank sent all the others to sleep. A halted virtual core then needs the host's scheduler, which may take as long again, so the next call did the same.
And the kernel often woke a rank on its waker's core, from which it had to [search for the one idle core](idle-cores.md), disturbing each rank on its way.

| Busy host; counts are sums over 32 ranks and 40 cases, on 1 and 8 nodes | Sleeps after spinning | Other sleeps | Steps of a search | Moves home | Mean, 1 node | Mean, 8 |
|---|--:|--:|--:|--:|--:|--:|
| Spin for 5 ms | 537, 459 | 114, 93 | 104, 464 | | 3.04 | 1.16 |
| Spin for 200 ms | 21, 12 | 220, 94 | 303, 76 | | 0.94 | 1.52 |
| That, and yield for as long on a shared core | | | | | 0.66 | 0.99 |
| **Spin for 200 ms, and go to a home core first** | 7, 10 | 7, 90 | 0, 0 | 30, 26 | 0.54 | 1.09 |
| That, with no search and no backoff after a slow yield | 0, 0 | 0, 0 | 0, 0 | 23, 21 | 0.68 | 1.02 |
| Spin for 200 ms, with `--bind-to core` | | | | | 1.68 | 1.00 |

The means are medians of three runs, and still very noisy: the fourth row with two unrelated switches gave 1.51. So the counts decided. The fifth row has the best counts,
but gives up what lets a rank live beside another program. [idle-cores.md](idle-cores.md) had rejected home cores because two jobs would have the same. They now start at a core that the job's id picks,
a rank goes there only from a core that it shares, and it does so ever more rarely if that does not help.

The price is up to 200 ms of an otherwise idle core for each wait. The limit counts from the start of the wait, and not from the last message, because only a sleeper records what it waits for.

## The first rounds in a node's memory

A new page of slots comes every second round, and 32 ranks faulted on it at once. All but one slept on the page's lock, and were woken in turn. The floor is one fault for each 16 pages,
since the kernel maps the neighbours of a page that is read. Now the creator allocates the slots and the others read them as they join. A writer allocates its area up to four times as far as it has come.

| `put_step` on one quiet node, µs in three sweeps | 8 B | 64 KiB | 512 KiB |
|---|--:|--:|--:|
| Before | 286, 348, 270 | 386, 413, 432 | 1,301, 1,143, 1,162 |
| After | 6.2, 6.4, 6.4 | 55, 57, 49 | 827, 801, 553 |

Timed for 60 ms, the old code had taken 7.0 and 46 µs. So on one node the slow steps of long puts were this too, and not the puts. These builds differ in all of this entry's changes.

Between nodes, a long put under `--checksums off` now goes straight into the window on TCP too. On 8 nodes, steps of 512 KiB went from 3,555, 3,712 and 3,603 µs to 3,259, 3,031 and 2,626. With checksums the copy stays.

## Creating communicators

A creation was two trips over a tree, with a round trip to the root's agent between them. [We had said](communicator-creation.md) that ids cannot be allocated in advance. They can, if every member holds them:
to the agents each is then an ordinary group, so the protocol and its simulation are unchanged. The floor of a duplicate is then a barrier, of 1.6 µs on one node and 38 on eight.

| µs, quiet, three sweeps | Duplicate, 1 node | Split, 1 node | Duplicate, 8 nodes | Split, 8 nodes |
|---|--:|--:|--:|--:|
| Before | 126, 123, 122 | 129, 138, 141 | 260, 252, 257 | 290, 273, 256 |
| Spare ids | 40, 42, 40 | 122, 131, 122 | 84, 45, 87 | 153, 192, 130 |
| The best peer | 37 | 39 | 190 | 260 |

What remains on one node is 40 µs for each id, whether a split takes three or a duplicate one. The agent hears twice from each of 32 members, and answers the root once. With no core to spare, it does that on some rank's.
The peers need no such record, since their ids are unique only among the members. [Ours must be unique in the job](group-identity.md).

| Weighed, and not built | Why not |
|---|---|
| Only the root holds the spare ids | Other nodes would return an id before their members had begun to use it |
| Members keep a creation open, in place of holding each id | That also blocks every id of another color, for as long as the program likes |
| The parent reuses a freed child's id with the next epoch, and tells no agent | It would reach the floor for a loop of create and free, but needs ranges of epochs in the allocator, the tracker and the filter of revokes |

Spare ids begin with a parent's ninth creation, and serve up to eight colors. A process fetches none while it holds 64, so they take at most 95 of its node's ids.
A batch also showed that the tracker reviewed a waiting request from its first member each time, in n² steps. That function's share of the agent's samples fell from about 15% to 6%.

## From a crash to the last survivor

`bench/shared_cores.py` gives each node one core for its agent and eight ranks. With 32 such nodes, the first rank of every node was out after 1.1 to 2.1 ms, and the last 0.6 ms later.
A trace shows 40 to 80 µs for each rank, nearly all with cold caches and no system call. So sharing a core does not by itself explain the [21 ms inside the nodes of 500 machines](machines-0.3.md#a-crash-against-the-floor),
where a tunnel also ran on that core. **We did not reproduce that figure.**

With ranks that compute we found another delay. An ordinary user's agent has no real-time priority, and waited behind them at every hop. Ranks and the progress thread already asked for a short time slice, and the agent did not.

| An ordinary user; median ms to the last survivor | 32 nodes of one core, halos | 16 of one core, three in four compute | 16 on 32 cores, idle | The same, computing |
|---|--:|--:|--:|--:|
| Before | 1.82 | 22.0 | 2.27, 2.01, 1.65 | 20.2, 8.1, 12.1 |
| **The agent and its exit watchers have a short slice** | 2.31 | 4.3 | 1.96, 1.69, 1.56 | 5.2, 4.2, 2.6 |
| The agent does not wait for the ranks that it woke | 2.18 | 19.7 | 1.77, 1.76, 1.65 | 12.8, 12.4, 12.2 |
| No yield before a shrink | 1.74 | 20.6 | | |
| Yield before a shrink until all ranks are out | 1.92 | 23.9 | 1.90, 1.62, 1.57 | 9.8, 8.2, 11.5 |
| No pause in yielding after a death | 1.99 | 22.7 | 1.81, 2.50, 1.75 | 9.5, 13.4, 12.2 |
| A pause of 10 ms | 1.81 | 23.4 | 1.85, 1.76, 1.77 | 16.1, 12.1, 11.9 |
| Ranks yield for 100 ms before they sleep | 2.30 | 21.2 | 1.41, 1.49, 1.63 | 12.2, 5.5, 8.3 |

Only the slice stood out from the noise. The last row gains about 0.3 ms on idle cores, which then never halt, but would make every oversubscribed job burn them.
