# End-to-end checksums

## The problem

A router rule that overwrites two bytes of each packet's payload (`@ih,4000,16 set 0xdead` in nftables) stands for a card that
corrupts data behind TCP's checksum. `MPI_Sendrecv` succeeded with wrong data, and the job exited with 0. A 30-hour run at 2 GB/s
moves 216 TB, so a rare fault is enough. `test_corruption.py` still shows it, under `--checksums off`.

## Which checksum

The best of 15 runs, on one AMD core, with the data in the cache:

| | 56 B, ns | 16 KiB, GB/s | 1 MiB, GB/s |
|---|--:|--:|--:|
| CRC32C, ISA-L | 17 | 27 | 29 |
| XXH3, SSE2 | 6.4 | 4.5 | 3.8 |
| XXH3, AVX2 | 5.2 | 25 | 26 |
| XXH3, AVX-512 | 5.3 | 39 | 39 |

XXH3 has 64 bits, is faster on a header, and was already in use for checkpoints, though with SSE2 alone. Debian ships ISA-L, and xxHash's
own choice of instructions, only as shared libraries, which every program would then load. So xxHash's header is compiled three times
(`base/xxh3`).

## Where the check sits

- **A header has a checksum of its own.** Its size and its transfer number decide where the payload is written, and a wrong size
  would make the receiver wait for bytes that never come.
- **A long payload is summed piece by piece, as it arrives.** Summing the finished buffer is simpler. But benchmarks let several
  receives share one buffer, and each overlap would look like a bad card. In return, an old connection must never write after a newer one has.
- **The sender sums again before it resends**, or a program that changes a buffer in flight would hang where it used to finish.
- **Records stay at 1 MiB.** Shorter ones might hide the sender's sum behind the receiver's copy. The best of seven runs at 1 MiB took 254 µs
  with records of 1 MiB, 259 with 256 KiB, 357 with 128 KiB and 416 with 64 KiB, against 237 unchecked.

## Sending it again

On TCP a bad record ends its connection, and the receiver dials at once. That needs no new message, covers a bad header, after which the stream
cannot be parsed, and may take another route. After 16 bad records in a row the link counts as stalled, and dials five times a second.
A new connection begins with up to 4 MiB of duplicates, so a corrupt duplicate must not end it.

On libfabric the receiver says so on the socket, and the sender falls back to the socket, as after any error. Short probes pass where data does
not, so their interval keeps growing, and a fabric that keeps corrupting is tried once a second. Two gaps remain. A packet whose token
is corrupt looks like an outsider's, so it is resent after a second and not logged. And libfabric's `tcp` provider can crash on a corrupt header of its own.

## When it is a bad port

The agents' TCP test sent zeros and did not look at them. It now sends noise and compares it. Counting a corrupt test as a failed one is
too weak, since one pass in a window clears a path. So a path is broken when most of a window's tests are corrupt, and it is tested four times
a second once one is (`protocol/paths/corruption_meter.hpp`). Blame is then placed as for any other fault, by comparison with good paths.
A test is at least two packets, so the line lies at 30% of packets, and lower where the card does not merge segments.

## What it costs

See [performance](../docs/performance.md#checksums). The goals were 3% at 8 B and in the flood model's step, and 15% at 1 MiB over loopback.
**The last is missed**: `be29644` on an idle machine pays 29% for a stream, and 7% one way (36% in the fast jobs). A busy machine had shown about 20%. Each end reads the mebibyte once more, for 27 µs, and loopback leaves neither end idle to do it.
At 8 B the idle machine shows no cost. The flood model ran only on the busy one, which could not resolve 3%. By the table above, the four sums of a short message take about 20 ns of its 5 to 10 µs.

## A wrong byte that only reading found

"An old connection must never write after a newer one has" was kept by marking a connection once a read on it had succeeded. A connection whose
first read held a whole corrupt record was never marked, though it had written that record into the receiver's buffer. An older one, which had stalled
within the same record, could then finish it. Its own running sum fitted, and the receive succeeded with the other's bytes. That takes a stall, a redial,
and a corrupt long message whose last record is under 72 KiB, and a thousand random flips had not met it. A connection now counts from its first byte,
sound or not (`AnOldConnectionCannotFinishARecordThatACorruptCopyHasOverwritten`).

## What the tests found

With one packet in 20 corrupted, three ranks caught 1,057 bad records on TCP and over 1,000 on libfabric, and got no wrong byte
(`test_corruption.py --full`). The history checker's new fault, 1% of packets everywhere, at once ended jobs for another reason:
the checkpoint servers noticed a damaged replica, but failed the checkpoint and did not send it again. Since b6d0df7 their
frames are checked and resent too. On that code 36 such faults broke no promise, and four corrupting ports were evicted in 10 s at the median, on default settings.
