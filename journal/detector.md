# The failure detector: several witnesses for each node, and eviction by Paxos

## The problem

A node that is paused for 3 s must cost nothing, and one that is silent must be gone, with every
survivor told, in 5 s. For the first three of those seconds the two look alike. So there are two
seconds in which to miss a heartbeat, allow for a late answer, agree and tell everyone. An eviction
cannot be taken back, and the node that notices a silence is as likely to be the faulty one as its
neighbor is.

## Options

All three were built and run on the simulator's network, on the same faults and seeds.

- **Ring** (Bosilca and others, 2016). One observer for each node, a heartbeat every 100 ms, and a
  timeout of 3.8 s, the same as ours. Deaths are flooded. We added one thing in its favor: an
  observer that was itself paused starts its clock again.
- **SWIM with Lifeguard**, on memberlist's settings for a local network, under which a suspicion
  lasts at least 10.8 s at this size. Also with that cut to 3 s, as an attempt at our deadline. Ours
  has no TCP fallback and no periodic full exchange, and a node declared dead may not rejoin. All
  three make it look worse than memberlist would; the last is what a fence demands.
- **Witnesses**, the one that ships: a node's overlay neighbors all monitor it. It is described below.

`tocsin-sim compare --nodes 512 --runs 5`, at 45bf8df. Commit 441472e removed the two alternatives. The
overlay was still a binomial graph, and the round trip was 1 to 2 ms. Each run watched for 90 s.

Seconds until every survivor knows (a *deaf* node can send but not receive), median / worst:

| Fault | Ring | SWIM | SWIM, 3 s | Witnesses |
|---|---|---|---|---|
| One node silent | **3.74 / 3.77** | 13.44 / 14.30 | 5.78 / 7.33 | 3.97 / 4.07 |
| A tenth silent | 11.39 / 18.95 | 17.24 / 20.30 | 10.14 / 11.92 | **3.97 / 4.08** |
| One node's programs killed | 3.74 / 3.77 | 13.44 / 14.30 | 5.78 / 7.33 | **0.21 / 0.42** |
| One node deaf | never | 13.29 / 16.70 | 6.12 / 9.45 | **4.57 / 5.18** |
| One node with 80% loss | never | 35.71 / 81.72 | **9.27** / 38.64 | 12.88 / **14.37** |
| Split 60/40 | 56.92 / 64.56 | 29.46 / 33.36 | 19.07 / 19.66 | **4.59 / 4.70** |

Healthy nodes that any node declared dead, worst run. A faulty node's own decisions count, because it
acts on them:

| Fault | Ring | SWIM | SWIM, 3 s | Witnesses |
|---|---|---|---|---|
| One, or half, paused for 3 s, three times | 0 | 0 | 0 | 0 |
| Half cut off for 3 s, three times | 0 | 248 | 506 | 0 |
| 10% loss and 200 ms of jitter | 0 | 3 | 74 | 0 |
| One node deaf | 12 | 4 | 10 | 0 |
| One node with 80% loss | 0 | 3 | 9 | 0 |
| Split 60/40 | 308 | 308 | 308 | 0 |
| The whole network out for 20 s | 512 | 493 | 512 | 0 |

Datagrams that a node sends each second, not counting our TCP probes:

| Conditions | Ring | SWIM | SWIM, 3 s | Witnesses |
|---|---|---|---|---|
| Idle | 10.0 | **2.0** | **2.0** | 17.0 |
| 10% loss and 200 ms of jitter | **10.0** | 18.2 | 18.1 | 29.5 |
| Split 60/40 | 46.5 | 7.4 | **5.9** | 49.5 |

The ring is better than its reputation. For one silent node it is the fastest of the four, and with
enough heartbeats in a timeout, loss does not fool it. It fails where one opinion is not enough:
dead neighbors are found one after another, and a deaf node declares one healthy node after another dead.
SWIM is by far the cheapest, but a suspect must hear of the suspicion and spread a refutation in time, and when
a cut makes everyone a suspect, many do not. The last two rows of the second table are the majority
rule's doing, which either alternative could be given too. That would not make them faster.

We pay eight times SWIM's idle traffic. On real processes that was 0.08% of a core for each agent at
16 local nodes and 0.13% at 256 (15 s of `schedstat` during `mpiexec --local-nodes N sleep 26`).

## What ships

- **Sparse heartbeats, staggered.** A node wakes four times a second and sends heartbeats to a quarter of its
  neighbors, or more if it has few. Each link carries about one heartbeat a second, yet two
  witnesses miss one within 250 ms. Only then do they probe, every 100 ms.
- **Only a round trip counts.** Heartbeats echo each other's clocks. That finds deaf nodes, and
  discounts whatever waited in a queue during a freeze. The lease comes from the same echo.
- **A TCP probe sets the timeout.** After a refusal the suspicion times out at once, after an accepted connection in 30 s,
  and after silence in 3.8 s: the tolerance, plus time for an answer over a bad link.
- **A witness that could not observe restarts its timers**: after a stall of its own, after hearing nobody, and
  when a neighbor that it had given up on comes back.
- **Suspicions go to one Paxos proposer**, in the promises that it collects anyway (see [majority.md](majority.md)).
  Rapid floods every report to everyone; here a pause of 3 s is hardly reported at all, and
  withdrawing a report is merely not repeating it. The proposer sends its prepare to the suspects too, and a
  promise clears them.
- **An eviction** needs most of the credible witnesses to suspect the node, and two of those suspicions to have timed out. Two time out
  within one tick; waiting for most to time out would add up to 750 ms.
- **Lossy nodes and broken links** had rules here too, which [a comparison of paths](blame.md) has replaced.

## Measured

`tocsin-sim evict FAULT --nodes N --victims V --runs R`, at 6cdfe17. Seconds until the last survivor
knows, median / worst. No run evicted a healthy node.

| Fault | 16 nodes, 1,000 runs | 512 nodes, 20 runs | 1,000 nodes, 20 runs |
|---|---|---|---|
| `power-off` | 3.94 / 4.06 | 3.95 / 4.07 | 4.02 / 4.10 |
| `power-off`, a tenth (always one view) | 3.97 / 4.32 | 3.96 / 4.29 | 4.03 / 4.28 |
| `cut`, half | 4.50 / 8.09 | 4.64 / 8.06 | 4.72 / 4.80 |
| `crash` | 0.19 / 0.39 | 0.19 / 0.31 | 0.28 / 0.34 |
| `freeze` | 30.94 / 31.06 | 30.95 / 31.07 | 31.03 / 31.10 |
| `mute` | 3.94 / 4.06 | 3.95 / 4.07 | 4.02 / 4.10 |
| `deaf` | 4.76 / 5.40 | 4.61 / 5.05 | 4.64 / 4.82 |
| `lossy` (80%) | 12.50 / 19.35 | 13.03 / 14.42 | 13.49 / 15.24 |

On a bad network, at 512 nodes:

| Network | `power-off` | `crash` |
|---|---|---|
| `--loss 0.1` | 4.38 / 4.67 | 0.62 / 0.90 |
| `--loss 0.1 --jitter-ms 200` | 4.98 / 5.18 | 1.70 / 1.93 |
| `--delay-ms 200` (each way) | 4.96 / 5.08 | 2.41 / 2.64 |

`tocsin-sim endure`, on healthy nodes. None of these evicted anyone.

| Options | Commit | Suspicions | Datagrams a second from each node |
|---|---|---|---|
| `--nodes 512 --minutes 60 --loss 0.1 --jitter-ms 200` | 86ba26b | 39 | 27.3 |
| `--nodes 1000 --minutes 60 --loss 0.1 --jitter-ms 200` | 283d755 | 74 | 34.6 |
| `--nodes 512 --minutes 1140 --pauses --loss 0.01` | 283d755 | 19,380 | 17.4 |
| `--nodes 512 --minutes 1800 --pauses --loss 0.01` | 2954b33 | 28,413 | 16.3 |

At 283d755 the overlay was binomial. The suspicions of its long run are exactly the 17 witnesses of
each pause. It takes about 40 minutes of one core to simulate 30 hours.

The scenarios in `tests/protocol/membership` run at 2, 3, 4, 16 and 512 nodes. `TOCSIN_NODES=1000`
runs them at another size, and `TOCSIN_SEED` with another seed.

## What went wrong

One seed hid most of these. They came from running each scenario under a few hundred.

- **Two proposers preempted each other for ever.** With one link cut, each end sent a prepare that the
  other could not hear, and no third node got a turn. Our first guess was that the two merely took
  turns too quickly, and making an unsuccessful proposer yield did not fix it. A proposer that is preempted
  must back off for a whole ballot. That cure then let a deaf node block its only partner, so it now
  takes a second preemption.
- **A waking node reported stale suspicions.** It answered a queued prepare before it had noticed its
  own stall, claimed that it had run without a pause, and was evicted for the dials that had failed meanwhile
  (109 seeds of 200). Promises now wait until the detector has run.
- **Each eviction reset the next.** Repairing the overlay gives a node new witnesses, who had seen
  nothing and so counted in its favor. Deaths a second apart took over 5 s, and a frozen node
  outstayed its 30 s. A new witness that has never had an answer now supports the old ones, though
  its own suspicion does not count as timed out.
- **A two-node job kept a lossy node for ever**, because the rule for loss wanted two witnesses.

## Three limits that were lifted later

The `deaf` and `cut` rows above are from before these.

**A node that fell silent with all its witnesses** was found only by the new ones, in 8 s. We could not evict it
for not answering the prepare, since nobody knew how long it had been quiet. Now somebody does: while a neighbor is
late, a witness also probes its *successors*, the next two nodes along that ring, and a successor that becomes a
neighbor keeps its timer.

**A deaf node** appeared alive until its echo was 1.6 s old. But it gives itself away sooner: it keeps
asking for an answer, and its echo does not move. Our first rule treated one such request as proof. On a lossy
network that nearly tripled the traffic, presumably as each end's probes set off the other's. We first blamed
the successors, and starting those later hardly helped (52.0). Now the asking must last 400 ms, and the clock
is then set back by as much.

`tocsin-sim evict`, seconds, median / worst; and `tocsin-sim endure --nodes 128 --minutes 20 --loss 0.1
--jitter-ms 200`. None evicted a healthy node. Only the last column was committed.

| | Before | Late after 250 ms, deaf at once | Both after 550 ms | **Both after 400 ms** |
|---|---|---|---|---|
| `power-off --with-witnesses`, 512 nodes, 20 runs | 7.77 / 8.09 | 4.21 / 4.31 | 4.46 / 4.57 | 4.26 / 4.37 |
| The same, `--loss 0.1`, 12 runs | 8.17 / 8.45 | 4.37 / 4.54 | 4.78 / 5.27 | 4.55 / 4.78 |
| `cut`, 8 of 16, 1,000 runs | 4.50 / 8.11 | 4.37 / 4.85 | 4.41 / 4.82 | 4.37 / 5.003 |
| `cut`, 16 of 32, 1,000 runs | 4.61 / 8.09 | 4.42 / 4.86 | 4.47 / 5.05 | 4.44 / 4.85 |
| `cut`, 256 of 512, 6 runs | 4.61 / 8.06 | 4.44 / 4.55 | 4.55 / 4.64 | 4.46 / 4.55 |
| `deaf`, 2 nodes, 1,000 runs | 5.34 / 5.47 | 4.11 / 4.26 | 4.12 / 4.26 | 4.12 / 4.27 |
| `deaf`, 16 nodes, 1,000 runs | 4.76 / 5.40 | 4.12 / 4.69 | 4.20 / 4.94 | 4.16 / 4.84 |
| `endure`: datagrams a second from each node | 20.1 | 56.5 | 20.2 | 20.7 |
| `endure`: suspicions | 2 | 1 | 5 | 10 |

**A firewall that answers with resets** looked like a dead agent, and got a healthy node evicted at once.

| Further evidence | Drawback |
|---|---|
| Wait out the 3 s | Gives up the 1 s for a node whose programs are gone |
| Demand "port unreachable" for UDP too | `REJECT` sends that as well. And Linux limits those replies, and many networks drop them, so real deaths would be found late |
| **An idle *sentinel* connection to each neighbor** | A descriptor for each, and a keepalive a minute |

Only the last was built (`agent/network/sentinel_connections`). A firewall only ever answers, but a dead agent's kernel also
closes its connections unprompted. So a refusal counts as silence until that close has come. The close is also
evidence in itself: `bench/node_loss.py --faults killed` gave 0.05 s (worst 0.20; 10 runs of 16 nodes), where
[20 nodes had taken](node-loss.md) 0.17 s.

## Limits

- With 200 ms of delay [the 1 s cannot hold](bugs/delay-slows-eviction.md), and the 5 s holds only for one node at a time.
- A node that dies before its sentinel connections are up, or whose close is lost for good, is evicted as a silent one.
- Successors are watched two positions deep. A node whose whole surroundings go with it can still take 8 s.
- When 16 nodes of 32 fall silent, 3 simulated runs of 3,000 take 7 s, [for another reason](bugs/silent-half-is-evicted-late.md).
- The proposer's load grows with the job: see [majority.md](majority.md).
