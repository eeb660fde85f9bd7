# Telling a full port from a bad one

With no fault at all, a gather through a switch port of 100 to 400 Mbit/s and a queue of 64 to 256 packets got its root's node evicted for
loss, and then each node that the root moved to. At 777ccc2 it took 11 s, in 2 of our first 4 gathers. [Blame](blame.md) measures
loss with trains of probes, and a queue that the job keeps full drops those just as a bad port does.

## The options

| | What we found |
|---|---|
| Raise the threshold | There is no room: 25% must be evicted, and sound ports dropped more than that |
| Judge by the loss of the job's own data | Not built, since measuring the queues ruled it out. Sound ports dropped 17% of all packets in a gather under BBR, and in all-to-alls 25% under cubic and 39% under BBR |
| Slow the sockets with `SO_MAX_PACING_RATE` | Not built. It does not reach libfabric's sockets, and a rank that left MPI would stay slowed |
| **Hold the traffic back, and test again** | Independent of the transport and of congestion control. It costs a saturated job a hold of 1 to 3 s in about every 10 s, though the port still drains during the first part of it |

## The rule

Blame runs twice (`protocol/paths/blame.cpp`): on all the evidence, and then without the paths that lose probes and have not stayed bad through a hold.
If only the first run accuses somebody, the proposer's next Prepare orders a hold. Ranks and checkpoint servers then write nothing.
A sound port turns clean, and the proposer ends the hold. Otherwise it ends by itself after 5.7 s, and the last third of a window is the verdict.
It never waits for the traffic to drain, which through a port that loses 30% could take minutes. A port that drops TCP or large packets loses no probes,
and needs a hold only if it is [loaded](bugs/all-to-all-behind-default-queue-evicts.md). A lossy one is evicted about 6 s later than before: 13 to 14 s after it went bad, on real processes under a gather.

## Wrong guesses

- **A hold that only refuses new frames is not a hold.** With libfabric, 112 links had given the provider a megabyte each, and a healthy node was evicted.
  The provider is now not polled during a hold. With TCP the same happened in 1 of 120 jobs. We blamed the kernel's send queues, and then
  probes that met in the queue, and changed both: `TCP_NOTSENT_LOWAT` now follows only a backlogged connection, and nodes stagger their rounds.
  But the kernels held 2.5 MB in all. Each of 80 links was finishing a record of 1 MiB. Links now stop in the middle of one.
- **The idle time slid out of the measurement.** The thirds of the window move, and split it. With a tolerated 10% on the full port,
  12 of 120 simulated runs evicted it. The hold's last third is now kept as a fourth.
- **A node that missed the order to stop convicted itself**, by completing its hold alone (5 of 900 runs). Both ends must now have completed it.
- **A port that loses 60% heard the order up to 3 s late**, and needed several holds: 8 of 120 simulated runs took over 30 s. A node now also joins a hold that it sees a peer begin.
- **Asking whether the accused node may be only full was too coarse.** Beside a bad uplink, the last resort took the healthy ends of its paths (4 of 150 runs). The question is now asked of each path.

## Results

On real processes in network namespaces, at default timeouts, on one machine with three times as much work as cores. The first 150 jobs ran before
[the rule for the outage timeout](bugs/loaded-bad-port-ends-job.md), and all 300 before [that for light loss of TCP](bugs/tolerated-loss-of-tcp-evicts.md). The script was not kept.

| | Jobs | Nodes lost |
|---|--:|--:|
| No fault: gathers, all-to-alls, checkpoints of `--protect`, and reading from or writing to a file server. Each ran 20 times through short, deep and default queues, at 10 to 50 Mbit/s, on 3 to 8 nodes, for 40 or 70 s | 300 | 0 |
| One port of 300 to 2,000 kbit/s, for 75 s | 20 | 0 |
| Ten carrier drops of 2.7 s, 1.1 s apart | 12 | 0 |

Beside those drops, bare UDP was cut for up to 3.7 s and came back for as little as 0.1 s. That is outside promise 6, and may explain the one eviction that was seen earlier.

## Limits

- A port that is bad, and that other traffic keeps loaded through every hold, stays until that traffic pauses, or [until shortly before the outage timeout](bugs/loaded-bad-port-ends-job.md).
- A port counts as loaded from 3 Mbit/s with three neighbors, and from 12 with sixteen. A slower one is known by [the tails that it drops](bugs/slow-full-port-evicts-gather-root.md).
- A crash during a hold is repaired only after it.
