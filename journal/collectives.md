# Collectives: schedules, and the choice of algorithms

## What they have to do

End at every rank when any member dies or the group is revoked, in whatever phase; never return success
with wrong data; keep a rank's connections few among 4,096; and be as fast as libraries that promise none
of that.

## Schedules

An algorithm only writes a list of sends, receives, waits, copies and combines. One executor takes the
steps, for blocking and nonblocking calls alike, so the rule for deaths exists once (`collective_state.hpp`, and
[completed-collectives.md](completed-collectives.md)). The alternative, blocking algorithms written directly and nonblocking ones
a second time, was not built: it doubles the places where a fault can be mishandled.

It also makes algorithms testable without processes. `tests/messaging/collectives/schedule_simulator.hpp` runs all ranks'
schedules in one thread, with synchronous sends and in a random order, on even, uneven and shuffled layouts.
At 4,096 ranks on 512 nodes, short and long allreduces, a barrier, a broadcast, a gatherv and an allgather
together took the busiest rank to **35 peers**.

Each collective's sequence number is its tag, so what a failed one leaves behind can match nothing. Step lists,
transfers and up to 4 MiB of scratch memory are reused from call to call.

A rank works out which ranks share a node from their ids. Libraries that make a node communicator and a
leader communicator for this must revoke and repair those too; we have none.

## How the figures were taken

`bench/collectives.c` (since folded into `bench/fault_free.c`), in microseconds a call, as the least of many short batches. The machine (32 cores)
always had 30 to 80 runnable processes from other work. There our waits soon give up spinning, and an 8 B
allreduce takes hundreds of microseconds whatever the algorithm. So, to compare algorithms, the build was
patched to spin always and to read its constants from the environment, and each rank had a session, and so a
scheduler share, of its own, as MPICH's launcher gives it:

    mpiexec -n 16 --local-nodes N setsid -w collectives 0.3 allreduce:BYTES

Two runs are given where there were two. On four nodes, runs of one and the same algorithm fell near either
15 or 26 µs, so that layout decided nothing for short messages.

### A short allreduce: how many to exchange with in a round

| 16 ranks | Pairs | Cliques of 4 | All at once | Tree of radix 8 |
|---|---|---|---|---|
| One node, 8 B | **2.3, 2.1** | 2.4, 2.4 | 4.8, and one run disturbed | 3.2, 2.5 |
| One node, 1 KiB | **4.9, 4.5** | 7.0, 7.2 | 14.3, 15.2 | 7.0, 6.5 |
| 16 nodes over loopback, 8 B | **38, 39** | 52, 49 | 115, 114 | |

I expected cliques of four to win, with half the rounds, and built that first. But here a message costs more
to send than to wait for. Commit 8ba5374 changed to pairs. Cliques of four remain above 16 nodes, on
reasoning alone: they trade one more send for one less network latency, and real machines had a round trip of
1 to 2 ms. This kernel cannot add delay to loopback, so **that choice is still to be measured on real machines**.

Posting all of a tree node's receives at once, not one by one, gave 2.8 and 2.8 µs for 8 B against 3.2 and 2.5:
no difference that this machine could show. One by one needs less memory, and stayed.

In the same hour, unpatched and each rank in its own session, Debian's MPICH 4.0.2 took 3.2 µs at best and
Open MPI 5 took 3.3. For 1 MiB they took 694 and 954 µs at best; our ten runs took 541 to 707, and three
later ones, under more load, 932 to 1,093. In a quieter moment both did 8 B in 2.0 to 2.2 µs, so we are about
level at best. Unpatched and under load, our medians were far worse than theirs.

### A long allreduce: when to halve

| 16 ranks, exchange / halving | 2 KiB | 4 KiB | 8 KiB | 32 KiB | 64 KiB | 1 MiB |
|---|---|---|---|---|---|---|
| One node | 8.5 / 7.8 | 9.6 / 9.9 | 15 / 14 | | 71 / 53 | |
| 4 nodes | | | 35 / 48 | 74 / 60 | 139 / 83 | 1,882 / 1,105 |
| 16 nodes | | | 49 / 92 | 82 / 96 | 162 / 115 | 2,770 / 1,517 |

The first guess was 8 KiB everywhere. It is now 4 KiB on one node and 32 KiB on several.

### More ranks than cores

This was settled later, by [shared-reductions.md](shared-reductions.md).

With 128 ranks on 32 cores, every hop waits for its receiver's turn on a core; four ranks on one core took
6.3 µs an allreduce. So such a node uses a tree, with two messages a rank, and not an exchange, with seven. The
shared machine never fell quiet enough to measure this properly. The least noisy runs gave 259 µs for radix
8, 265 for 16, 142 for a flat tree and 5,744 for pairwise exchange, but the same settings gave several
times as much seconds later. A later round gave 123 for radix 8, 106 for 16 and 157 for exchange, with medians
of 600 and more. The tree and its radix of 8 rest on counting messages, not on these.

### Wider vectors

`mpiexec -n 1 collectives 0.3 reduce_local:BYTES`, summing doubles:

| | 8 KiB | 64 KiB | 512 KiB | 8 MiB |
|---|---|---|---|---|
| SSE2 | 0.24 | 1.97 | 15.4 | 645 |
| AVX2, chosen at load time | 0.19 | 1.96 | 16.7 | 635 |

Beyond the first cache, memory sets the pace. We keep the one loop that runs on every x86-64.

## On a quiet machine

`mpiexec -n 16 --bind-to none fault_free 0.1 CASE:BYTES` on 32 idle AMD EPYC cores, calls back to back. Microseconds,
the median of three runs. MPICH 4.0.2 ran with `-bind-to core`.

| | `baseline` | Now | MPICH | What changed |
|---|---|---|---|---|
| Reduce, 8 B | 14.9 | 1.3 | 9.8 | A queue for each source |
| Reduce, 1 MiB | 1,076 | 818 | 898 | Halving |
| Bcast, 8 B | 1.54 | 1.20 | **0.93** | Radix 4 |
| Bcast, 1 MiB | 1,013 | 642 | 805 | Scatter and gather |
| Bcast, 8 MiB | 8,794 | 5,433 | 5,271 | The same |
| Scatter, 8 B | 2.7 | 2.6 | **0.92** | |
| Alltoall, 32 KiB | 327 | 327 | **173** | |
| Alltoall, 64 KiB | 648 | 373 | 458 | One copy |
| Allgather, 16 KiB | 184 | 161 | 156 | Direct |
| Allgather, 64 KiB | 678 | 402 | 603 | Direct, one copy |
| Allgather, 1 MiB | 10,080 | 6,870 | 8,179 | The same |

- The short reduce was not slow in itself. Leaves ran ahead, and the root searched through all that they had
  sent for each message of a slower child. Making an occasional send synchronous would also bound that, but a
  program that wrongly counts on buffering would then hang once in a while. Not built.
- Halving a reduce against the tree, in one run: 19 / 15 us at 16 KiB, 60 / 79 at 64 KiB, 8,856 / 20,750 at
  8 MiB; on 8 nodes, 86 / 30, 122 / 117 and 11,450 / 24,700. Hence 64 KiB.
- A long allreduce on one node goes in pieces of 256 KiB. That won six runs of six, by 0 to 14% at 1 MiB (medians
  1,300 against 1,426; MPICH 1,519) and 4 to 15% at 8 MiB. Pieces of 128 KiB lost, and of 512 KiB tied, in one run.
- We expected a flat tree to suit a long broadcast, with everybody reading the root at once. It was the worst:
  1,882 us for 1 MiB, against 841 for the binomial tree.
- One copy for *every* collective message of 32 KiB or more took a 64 KiB broadcast from 52 us to 140, so only
  direct exchanges use it. Below that it gains little (276 us for the 32 KiB alltoall) or loses (132 for 86 at
  8 KiB). Posting fewer turns at once did not close the gap at 32 KiB either, and we do not know its cause.
- The direct allgather gains partly because this benchmark, like the usual ones, hardly changes its input. Sent
  from a fresh copy, 64 KiB took 691 us, against 861 for the old way in that run.
- Types with gaps needed nothing. Every other double, 1 MiB of them, goes one way in 541 us; MPICH takes 3,467
  and Open MPI 4.1 takes 1,185.

Long messages among the cores of one node have since been [exchanged directly](fault-free.md#collectives).

### Between nodes

`mpiexec -n RANKS --local-nodes NODES fault_free 0.25 allreduce:8 uneven_step:32768`, over loopback on those 32
cores. Allreduce / uneven step, in microseconds; two runs where there were two.

| Nodes x ranks | Pairs | Cliques of 4 | Up and down a tree of radix 4 |
|---|---|---|---|
| 16 x 1 | **69** / 244 | 94 / 286 | 84 / 238 |
| 16 x 8 | 238 / 936, 186 / 2,561 | 299 / 1,153, 234 / 992 | 173 / 1,057, 2,295 / 982 |
| 32 x 1 | 172 / 446, 123 / 344 | 184 / **366**, 142 / **330** | 185 / 473, 150 / 373 |
| 128 x 1 | 843 / 2,669 | 1,275 / 2,290 | **466 / 1,322** |

On loopback a message costs its sender's time and nothing else, so with 128 nodes on 32 cores the tree, with the
fewest messages, wins. It is 1da33c7, and bfdac31 took it out: among 512 real machines it would take ten network
latencies where cliques take five. That is still reasoning; **the three have not been compared on a real network**.

## Where we differ from MPICH

The differential test (`tests/jobs/mpi/test_differential.py`) found no fault of ours in 60 seeds. It stays clear of
these, on which MPICH 4.0.2 crashed or left the standard:

- a long `MPI_Reduce` in place at a root other than 0, and `MPI_Reduce_scatter_block` with a user's operation
  on a type with gaps, both of which crashed;
- gathers and scatters of large types built from `MPI_SHORT_INT` or `MPI_DOUBLE_INT` among others, reported as
  truncated (it stopped when those two were left out);
- the true lower bound of a distributed array whose items' data do not start at zero;
- the extent of a struct with a resized member. By the standard that member's bounds are sticky, and we follow it.

Of the 215 runs in MPICH 3.2.1's `coll`, `datatype` and `topo` lists that build outside its tree and set none of
its tuning variables, 211 pass on up to three nodes. The other four expect old behaviour of MPICH's own:
`typename` (which of two synonyms is the name), `large-count` (`MPI_Status_set_elements` counting items, not
elements) and `cartsuball` (a null communicator from an empty `MPI_Cart_sub`), all three since changed in
its suite, and `struct-no-real-types` (a negative extent for a lone `MPI_LB`), which it marks as beyond the standard.

## Known limits

- A derived type that is not contiguous is packed, so it needs a copy's worth of memory.
- `MPI_Alltoall` with blocks above 2 KiB, a dense `MPI_Alltoallv`, and gathers and scatters on an
  intercommunicator connect a rank to every peer that it has data for.
