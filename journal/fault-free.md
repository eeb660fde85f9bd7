# What fault tolerance costs while nothing fails

The aim is nothing, against the better of two other libraries. [pools.md](pools.md), [waiting.md](waiting.md)
and [collectives.md](collectives.md) have the decisions; this is where they left us.

`mpiexec -n N --bind-to none fault_free 0.2 CASE:BYTES` (`bench/fault_free.c`), on an idle virtual machine with 32
AMD EPYC cores. Microseconds: the median of three runs, taken in turn, and their range. MPICH is Debian's
4.0.2 and Open MPI is Debian's 4.1; Open MPI 5 was not on that machine. Both were bound to cores, except that with
more ranks than cores Open MPI ran unbound with `mpi_yield_when_idle`, and MPICH, which only spins, was left out.

| | Tocsin | `baseline` | MPICH | Open MPI |
|---|---|---|---|---|
| Shared memory, 8 B one way | 0.36 (0.15-0.36) | 0.35 | 0.57 (0.20-0.64) | 0.39 (0.17-0.42) |
| Shared memory, 1 MiB streamed | 97 (96-100) | 96 | 103 (99-103) | 99 (99-102) |
| 16 ranks, 8 B allreduce | 1.48 (1.47-1.53) | 2.70 | 3.36 (3.24-3.40) | 2.57 (2.45-2.59) |
| 16 ranks, 1 MiB allreduce | 1,348 (1,322-1,431) | 1,323 | 1,360 (1,233-1,363) | 1,513 (1,371-1,599) |
| 16 ranks, step | 25 (25-29) | 30 | 31 (29-33) | 53 (46-56) |
| 16 ranks, uneven step | 106 (105-108) | 107 | 119 (114-122) | 118 (118-120) |
| 128 ranks, 8 B allreduce | 20.3 (20.1-20.5) | 56 | | 119 (89-138) |
| 128 ranks, step | 187 (183-189) | 211 | | 492 (431-560) |
| 128 ranks, uneven step | 475 (466-493) | 511 | | 789 (696-909) |
| 8 ranks on a core, 8 B allreduce | 23 (21-33) | 56 | | 42 (39-48) |
| 8 ranks on a core, step | 111 (111-113) | 154 | | 246 (240-253) |
| 8 ranks on a core, uneven step | 515 (504-516) | 558 | | 611 (604-614) |

The host moves virtual cores between caches, which is why the first row has two values for everybody. In one
of the three runs, the uneven step at 128 ranks was only 1.4 times as fast as Open MPI's.

The 1 MiB allreduce was cut into pieces after this table, which gained a few percent.

## TCP

With `--local-nodes 2` over loopback, every library falls near one of two values, again by the host's choice. Twelve
runs each, bound to cores and taken in turn:

| | 8 B one way, near / far | 1 MiB streamed, near / far |
|---|---|---|
| Tocsin | 6.3-6.4 / 8.0-8.8 | 175-188 / 268-306 |
| MPICH | 5.9-6.2 / 7.9-10.2 | 151-173 / 280-325 |
| Open MPI (the three runs above) | 6.7-6.8 | 222-232 |

So latency is within 10%, and so is bandwidth between far cores; **between near ones it is about 15% behind MPICH**.

Three runs in a row gave 8.2 to 8.4 us where `baseline` had 6.2 to 6.3, and we suspected the 20 ms floor under the
kernel's resend timeout, which was new. Without it, the same two values came up. Reading the likeliest socket before asking
epoll took 5.9 us to 5.3 between two bound ranks, but slowed a 16-rank allreduce by 10 to 30%, and was dropped.

## Messages of middle size

From a buffer that never changes, 64 KiB goes one way in 22 us against 9 to 11, because we copy it twice.
Freshly written, it takes 24 against 30.

## Memory

`mpiexec -n 4096 --local-nodes 32 fault_free 0.01 ...`: the most that any rank had resident, shared pages
and the program included, was 5.4 MiB after short allreduces and halo steps, and 6.8 MiB after an allgather and an
alltoall of 8 B blocks. After 1 MiB allreduces it was 12.9 MiB, of which 5 are the benchmark's buffers. A rank
that is sent messages faster than it receives them may keep up to 64 MiB more ([flow-control.md](flow-control.md)).
