# Fault localisation: which node to evict for a bad path

Version 0.1 had one rule for a data link that stayed broken between two live nodes: after 10 s, evict
the end with more complaints against it. With all TCP dropped for 20 s while UDP passed, it evicted
5 or 6 of 8 real nodes. With node 0's port dropping large packets it evicted node 0's neighbours, one
after the other. A port that lost 30% was never evicted. The rule had no cap, asked no third party,
and did not know who held checkpoints.

## What others do

We read Rapid's paper, and summaries or abstracts of the others.

| | What it says of partial faults | What we took |
|---|---|---|
| Gray Failure (HotOS 2017) | The fault is that the detector and the application see different things. Observe what the application observes, and pool many observers. | Tests that look like the data: TCP, with full-sized segments |
| Rapid (ATC 2018) | Each node has 10 observers, and goes when 9 report it. While any node has some reports but not enough, no change is proposed. | Many observers, and holding back while the picture is still changing |
| Lifeguard (2017) | A node that sees many failures should doubt itself, and slow down. SWIM, under it, asks third nodes to probe before it suspects. | A node's view counts only if it has a good path; relaying |
| Omni-Paxos (EuroSys 2023) | Partial connectivity can stop leader election for good. Elect only a node that is connected to a quorum. | Nothing new: a proposer that finds no majority already backs off |
| NEAT (OSDI 2018), Nifty (OSDI 2020) | Partial partitions cause severe failures, and five nodes reproduce them. Rerouting through third nodes masks them for every protocol above. | Detours below all the agents' protocols, and testing on small jobs |

The membership services decide who is out from reports of failure. None of them has to tell a bad
port from a bad network, since a service that loses members goes on with the rest. A tightly coupled
job loses its checkpoint.

## The rules that we tried

`tocsin-sim gray` runs a ring of data links through 45 s of one fault, for 29 kinds of fault. Each ran
with 50 seeds on 4 and on 8 nodes, and 20 on 32. The table has the **healthy nodes evicted** in all, and in
brackets the faulty ones still there after 30 s. [The samples](../docs/data/blame) are by fault and size.

| Rule | Bad ports, and harmless ones (1,680 runs) | One pair (480) | Whole network (960) | Paths, by ports (240) | Paths, by addresses (20) |
|---|--:|--:|--:|--:|--:|
| First complaint: version 0.1 (c0fb12d; 1,580 runs of ports) | 9 (425) | 104 | 2,886 | 702 | 207 |
| Observers: most of a node's paths are bad | 315 (63) | 0 | 7,497 | 0 | 84 |
| Third party: and each observer has a good path | 0 | 0 | 0 | 0 | 83 |
| Contrast, without detours | 0 | 0 (120) | 0 | 369 | 2 |
| **Contrast**: and the other paths are good | **0** | **0** | **0** | **0** | **0** |

After [later fixes](bugs-found.md#by-13000-gray-failures), the final rule again evicted no healthy node and left no sick one, in 3,500 runs
(`final.csv`). The middle three are switches in f9c1654, and share the final rule's measurements. Rapid's rule alone
is the worst of all when the network fails everywhere, since every node then has all its observers
against it. Asking a third party fixes nearly everything. It still takes each of several broken pairs
for the only one, which the survey of all overlay links shows that it is not.

## The design

- **Measure on demand** (`protocol/paths/path_monitor.hpp`). An idle node makes one TCP test in 5 s. A lost
  heartbeat or a stalled link has that path tested, and only a path that looks bad starts a survey.
- **Loss is measured by trains** of 16 datagrams, and a train that is lost whole is not counted. So a cut,
  however often repeated, is not loss. The window's best third counts, and a clean second clears it, so bursts are not either.
- **Loss is compared with the network's baseline.** The threshold is 17% above it, between the 10% that must be
  harmless and the 25% that must not. For one pair it is 27%, since two harmless ports make 19%.
- **A failure counts only while the peer answers pings.** Pauses and cuts are left to the failure detector.
- **A pair costs a node only if a data link needs it.** Agents route around it.
- **Checkpoints come first.** Each Paxos promise lists the checkpoint shards that its node holds. The proposer
  [stops further commits](bugs/last-resort-loses-fresh-checkpoint.md) until the view is chosen.
- **The outage timeout runs only for a stalled link.** A job that crawls, or does not need the network yet, goes on.

Three rules were added later, and each replaced a blind spot.

1. **Paths are compared only in what all of them were tested with.** So the tests now cover [the loss of full-sized segments](bugs/port-that-loses-large-packets-stays.md)
   and [the agents' largest datagram](bugs/rare-corruption-evicts-healthy-nodes.md).
2. **A stuck link names a pair, and not an end.** If corruption stops it, the other paths of both ends are tested until one end is cleared.
3. **Evidence adds up**: across short silences, over several windows, and over all the nodes of a group that is cut off.

## On 32 machines

One run of the flood model, with 112 ranks, went through 20 s without TCP and 45 s with one path in 16 dead, and lost
nobody. Node 0's port then dropped large packets and node 9's lost 30%. They were evicted after 12.3 and 9.8 s, and
the checksum was that of a run without faults ([the log](../docs/data/blame/machines.log)).

## Wrong guesses

- **We took one dead path in 16 for a TCP problem.** Dials already try many ports. It was the agents' datagrams,
  whose ports are fixed: a pair could be cut for good. A relay cured that for large jobs. In 19 of 100 jobs of three
  nodes, with one path in four dead, a node was still evicted as frozen, because no route led to it at all. So one
  copy is also sent from a new port.
- **A network heals unevenly.** The last broken pair to heal looked like the only one, and cost 14 nodes in 20
  runs. A path now stays suspect for a window after it recovers.
- **Surveys began too easily.** At four standard deviations, and after 2 s without a TCP test, 512 nodes with a
  harmless 10% of loss and 200 ms of jitter were surveying all the time: one test took 221 s to simulate, for 6 s before.
  It takes six now, and a whole window where packets are being lost. That test then took 21 s.
- **The simulator's links were too good.** On real processes, with a short pause tolerance, 5 of 13 faults of one path in 16
  cost a healthy node. A connection on a dead route stalls for 4 s before it is dialled again, which was a whole
  window. A stalled link whose tests pass now gets 10 s. The independent checker found this.
- **Two healthy nodes could go together.** With TCP blocked between two halves of a job of four, the one good path in
  a half had been tested a moment less than the bad ones, so both its ends seemed to have none. A path that passes its
  tests now clears its ends at once. A reviewer found this, after the table above was made (da38e8f).
- **Joining short stalls did not cure slow links.** At 500 kbit/s one send took over 18 s with no report, since each stall
  was short. Stalls under 4 s apart now count as one wait (b4a2b2c), but 4 of 597 slow ports were still reported late or left
  the status early. Whether a node waits is inferred from its links' reports, which have gaps. Timing the rank's blocked
  call is more direct, and [has since replaced it](last-resort.md#waits).

## Limits

- A port that loses only about 30% of its TCP alone, or of its large packets alone, may take over 30 s to be evicted.
- A port that drops UDP alone looks like a frozen node, and goes after `--stall-timeout`.
- Two pairs that break at once, with no node in common, count as the network at large until [the last resort](last-resort.md).
  In a small job, a share of paths that happens to break one pair costs one of its ends.
- A lossy port that is also silent for 2 s or more at the end of a hold may need several holds, and so over 30 s. At 90% loss, one job of three nodes in 15 took over 30 s.
- Ranks' data takes no detour through a third node.
