# Long messages by RDMA, and taking a buffer back

## The problem

Over libfabric each byte was copied three times, in packets of 16 KiB, and a mebibyte took three times as long as with MPICH on the same provider.
Copies had been chosen because a failed call must give its buffer back ([promise 3](../docs/promises.md)), and no read can be cancelled.
**No hardware has been tried.** Times are from the `tcp` provider, counts from `verbs` on soft-RoCE, and the rest from manuals and sources.

## Who moves the bytes

| Option | Verdict |
|---|---|
| The provider's tagged sends, as MPICH uses | Not built. A matched receive cannot be cancelled, and our socket could not take over in mid-message |
| The sender writes | Not built. A peer that was declared dead could write to a rank's memory |
| **The receiver reads** | Chosen. No memory is ever writable from outside, and any failure leaves an ordinary rendezvous, which copies |

## Taking a buffer back

| The failed call | Provider | What stops the transfer |
|---|---|---|
| A send | `verbs`, `cxi` | Closing the region. The card checks the key of every packet |
| A send | `tcp`, `efa`, or any with libfabric's cache on | Closing the endpoint. `tcp` checks the key once, and then streams from the buffer. `efa` may emulate reads, and its manual forbids closing a region under one |
| A receive | Any | Waiting up to 2 ms for its reads, at most 4 MiB, and then closing the endpoint |
| Either | `psm3`, or an unknown one | Nothing that we could show, so nothing is exposed |

Closing the endpoint needed little new code, since every checkpoint does it. It is opened again at the next tick, so the error does not wait for that.

A read that never completes is given up only when its peer has answered five pings on the socket meanwhile. A timeout alone would close the endpoint whenever a sender
is frozen, or computes on a provider that serves reads in software.

## Keeping registrations

| Option | Verdict |
|---|---|
| libfabric's cache | A region in it stays readable after `fi_close`, so every failed send would close the endpoint |
| Wrapping `munmap` | It misses the calls that `free` makes inside the C library |
| Letting the checksum find a stale region | By then a read has written to the old pages, which `mremap` may have given to other data |
| **Our own cache, and a userfaultfd** | Chosen. It costs a thread, and one system call for each message |

Only private anonymous memory is kept, since `shmdt` and another process's `MADV_REMOVE` give no event. Whole mappings are watched, since `mremap` fails on a split one.
Before Linux 5.11 nothing is kept: the mode that needs no privilege and reports no page faults is missing there.

## Speed

`bench/fabric/compare.py`, seven runs in turn on four cores of an idle virtual machine, with libfabric 2.6. The code is that of commit 52356723,
which reads each variant from the environment. Chunks have since gone from 256 to 512 KiB. These are geometric means of 16 cases, over the bare provider's times:

| | Best runs | Medians | Worst runs |
|---|--:|--:|--:|
| Before (3e01d195) | 2.29 | 1.88 | 1.84 |
| **After** | **1.16** | 0.88 | **1.12** |
| After, with `--checksums off` | 1.04 | 1.03 | 1.12 |
| MPICH 5.0.2 | 1.04 | 1.04 | 1.18 |
| After, but with no inject | 1.13 | 0.93 | 1.09 |
| After, but polling the sockets in every round | 1.12 | 0.88 | 1.07 |
| After, but with the provider's descriptor always in our epoll set | 1.14 | 1.11 | 1.09 |
| After, but with no wait descriptor at all | 1.08 | 1.08 | 1.16 |
| After, but with no checksum in a short offer | 1.13 | 1.08 | 1.14 |
| After, but summing a whole buffer before serving its reads | 1.16 | 1.10 | 1.20 |
| After, but with 2 reads in flight, not 8 | 1.20 | 1.13 | 1.19 |
| After, but with chunks of 1 MiB | 1.14 | 0.90 | 1.05 |

**Do not trust the medians.** A run is either fast or about 30% slower, probably as the host places its cores, and a median of seven falls on either side. The 0.88 is luck.
So the reads and the packets of 64 KiB halved the time, and **none of the small changes shows above the noise**, inject included. On `tcp` a message is 5 µs of kernel, which hides them.
We kept them for real cards, where a system call or a wait for a completion is most of a short message's time. That is an argument, not a measurement.

The goals were 1.15 times the bare provider, and less than MPICH. **The first is at the line, and the second is not shown.** Checksums are the difference in the best runs:
each end reads the message once more, and MPICH checks nothing. The worst case is the uneven step of 1 MiB, at 1,184 µs against 852 bare, 889 for MPICH and 2,742 before.
It is the same without checksums. We think that the others write to the socket while the receiver still computes, whereas a read on `tcp` needs both ranks inside MPI.

## What went wrong

- **A withdrawn key gave another buffer's data.** We first declined to *offer* a region that had got a withdrawn key. But it was registered all the same, so a read for the old offer
  succeeded. The checking provider reuses keys at once, and with `--checksums off` it showed a wrong answer. Now no source is registered until the withdrawal has been acknowledged.
- **On verbs, one refused read ended the fabric for that pair for good.** Both queue pairs stay in the error state, and RxM does not replace them. We removed the address
  and inserted it again, which the checking provider accepted, since it had our own belief built in. Only soft-RoCE showed that this does nothing without `FI_AV_REMOVE_CLEANUP=1`.
- **A receive hung after a reset.** libfabric 1.17 answered every `fi_read` with `FI_EAGAIN`, and we counted a stall only while a read was in flight.
- **Every poll looked at every get**, for 5% of the receiver's time in a stream of 32.

## What it costs

- A rank whose long transfer fails may wait 2 ms, and then for its endpoint to close, before it sees the error. That was not timed.
- While a frozen peer owes the acknowledgement of a withdrawal, the rank copies its long messages to everybody.
- A buffer that has been sent stays readable, by whoever has its key, until it leaves the cache.
- Each `munmap` or `brk` in a watched mapping waits for the monitor's thread, and the program cannot give that mapping a userfaultfd of its own.

## Not done

- **The checkpoints' parity still goes by TCP.** The store runs in the agent, where a provider's crash would cost the node and not one rank. It needs a process of its own, or the ranks' endpoints.
- **With checksums, the target of a put or a get still copies once**, for the reasons in [one-sided](one-sided.md).
- With `--checksums off`, a stale read could still succeed if verbs gave both the withdrawn key and the freed buffer's address to a new pool of send buffers ([since fixed](bugs/late-read-gets-other-data.md)).

## Against the bare provider

`bench/fabric/compare.py` on an idle AMD EPYC virtual machine, over the `tcp` provider of libfabric 2.6 on loopback. Each figure is a time over the bare provider's:
the geometric mean of 16 cases, from 8 B to 4 MiB and two uneven halo steps. Runs fall into a fast and a slow group, so the best and the worst of seven are compared.

| | Tocsin | With `--checksums off` | MPICH 5.0.2 |
|---|--:|--:|--:|
| Best runs | 1.16 | 1.04 | 1.04 |
| Worst runs | 1.12 | 1.12 | 1.18 |

A halo step of 1 MiB takes 1.4 times as long as on the bare provider.
