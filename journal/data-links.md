# Data links between ranks: shared memory and TCP

Ranks talk through shared memory within a node and TCP between nodes. Either end may be killed at
any instruction, a connection may break while both ends live, and a call that fails must let go of
its buffer at once. None of that may cost anything while nothing fails.

All figures are from `bench/point_to_point.c` (since folded into `bench/fault_free.c`), built against each library, in microseconds. They
were taken on a 32-core virtual machine that was busy with other work (load average about 100), on
three cores and at a raised priority. The host decides whether two of those cores share a cache,
which changes the short-message figures by a factor of two or three from run to run. Differences of
under 10% mean nothing here.

## Shared memory: a ring for each pair

One queue for each receiver would be cheaper to poll, but a sender killed between reserving a place
and filling it would block everybody else. With a ring for each direction of each pair, a frame
appears by one store, and a dead writer harms only its own ring. We did not build the shared queue.

Rings are made on first use, and only the pages that are touched cost memory. A rank that has sent 8
KiB to each of 127 others on its node, four times, has 9.9 MiB resident, against 3.8 MiB in a job of
two. With the same ranks as 16 nodes it has 4.8 MiB.

The first version moved 1.5 GB/s, a tenth of MPICH's rate. The design was not at fault: GCC 12 compiles
`std::ranges::copy` between spans to a loop over single bytes. With `memcpy` it was 14 GB/s
(299079a). Fragments of 16 to 64 KiB and areas of 128 to 512 KiB then all streamed 1 MiB in 70 to 81
us, so there was nothing to tune.

A profile of short messages showed no slow algorithm, only small structures stored in parts and
loaded whole, and two hash lookups. A send and receive to oneself went from 171 ns to 111 (0e5bd49,
e5a62dc).

## Long messages within a node: one copy or two

We began with two copies through the ring, believing that a receiver which reads the sender's memory
(`process_vm_readv`) could not be squared with giving a buffer back at once: the sender would have
to wait for the receiver, who may be stopped. That version is d01cd80. It fell short on long
messages. Medians of five runs, taken in turn, of `mpiexec -n 2 point_to_point`:

| One way / streamed | 256 KiB | 1 MiB | 4 MiB | 1 MiB, freshly written |
|---|---|---|---|---|
| Two copies (d01cd80) | 24 / 21 | 90 / 80 | 479 / 725 | 181 |
| One copy (6bc7bb7) | 16 / 12 | 69 / 67 | 442 / 430 | 192 |
| Open MPI 5.0.10 | 13 / 12 | 69 / 67 | 418 / 396 | 190 |
| MPICH 4.0.2 | 16 / 12 | 71 / 68 | 449 / 454 | 302 |

The last column matters. The usual benchmarks send a buffer that never changes, so it stays in the
receiver's cache. When the sender has just written it, two pipelined copies are as fast as one. We
took the single copy for the other columns, and because it leaves the sender's core free.

Ways to take the buffer back:

- **Read, then check whether the sender has reclaimed it.** The sender never waits and no wrong data is
  delivered, but the buffer is read after the error, which we promise it is not.
- **`vmsplice` into a pipe, which the sender drains to reclaim the buffer.** Sound, but a user's pipes may hold
  only 64 MiB in all by default. Not built.
- **A flag that the receiver holds while it reads.** A stop signal takes effect as the system call
  returns, which is just when the flag is still up. So a stopped receiver would nearly always hold
  up the sender.
- **The same flag, lowered by the kernel.** Chosen. The call copies the data and then a token of the
  sender's, which overwrites the flag. The token also shows that the pid has not been reused.

What remains is the few instructions between raising the flag and entering the kernel. A receiver
stopped exactly there delays the sender's error until it runs again or is declared dead. That costs
time, never an answer.

The two-copy path stays, for systems that forbid the call. There is no probe: the first single-copy transfer that is
refused is sent again through the ring, and so is all that follows.

That scheme has since given way to [a single-copy get by the receiver](single-copy.md), which needs nothing of the sender, and serves
messages of middle size too.

## TCP: numbered records, no handshake

A reset loses what both kernels held, so the sender keeps each record until the peer acknowledges it.
Short ones are copied after the write, while they travel. Long ones stay in the program's buffer,
and the send completes on the acknowledgement; if it fails first, the link copies the at most 4 MiB that are
in flight.

A handshake on each connection would tell the sender where to resume, but a first message would then
wait for a receiver that is computing. So a new connection simply starts with the whole retransmit
queue, and the receiver skips what it has.

Both ends may dial at once. Our first plan, on paper, let the lower process pick the connection; we
found an order of events in which each end closed the one that the other had picked. Numbering the
dials gives both ends the same order with no talk at all.

`TCP_USER_TIMEOUT` is the obvious way to find a black hole, but it also ends a connection whose
reader is computing with its window shut. We ask `TCP_INFO` instead: a connection is replaced when
the peer's *kernel* has ignored three tries and taken no byte for 4 s, or [longer each time](bugs/full-port-restarts-records-for-ever.md). Keepalives cover idle
connections. We had overlooked a path on which dials succeed and nothing else passes; e45033e has
one end evicted then.

Medians of five runs of `mpiexec -n 2 --local-nodes 2 point_to_point`, over loopback. Open MPI ran
with `--mca btl tcp,self`, and MPICH with `UCX_TLS=tcp,self MPIR_CVAR_NOLOCAL=1`.

| One way / streamed | 8 B | 16 KiB | 64 KiB | 1 MiB |
|---|---|---|---|---|
| Tocsin | 4.4 / 3.4 | 8.1 / 9.7 | 22 / 29 | 186 / 223 |
| Open MPI | 5.5 / 3.3 | 9.9 / 6.1 | 34 / 24 | 208 / 283 |
| MPICH | 4.1 / 3.2 | 8.3 / 5.7 | 38 / 20 | 187 / 219 |

Streams of 16 to 64 KiB are 40 to 70% slower than MPICH's. We suspect the copy that is kept for a
resend and its allocation, but have not profiled it.

## Transfers that fail

When a transfer fails at one end, nothing is said to the other. A "this was revoked" frame could
reach a peer although the revoker's node died before telling anyone else, and then one survivor
would have seen a revoke that the others never do. The peer hears from its own agent; until then,
its frames match no transfer and are dropped.

A dead sender's request to send (RTS) for a long message stays in the queue, and fails the receive that matches it.
Dropping it would let that sender's next, short message be received in its place.
