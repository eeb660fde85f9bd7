# Leaving out a few nodes, and timing waits by the call

[Blame](blame.md) evicts for a bad pair only if one node explains every doubtful path in the job. So two bad pairs, a bad uplink, or a bad pair beside
an unused dead path or two mildly lossy ports all stopped the job until the outage timeout ended it, with healthy spares idle.

## The last resort

Two bad pairs cannot be told from a network that has lost a share of its paths and may heal, so we kept blame cautious and added one rule.
Once a path in use has been bad for 45 s, and if the job can survive evictions, the proposer evicts

1. the groups that bad paths cut off from the largest group, then the nodes that have more bad paths than others, worst first, and
2. one end of each other bad path in use, by the greedy vertex cover,

provided that they are a minority, that the paths among the rest mostly work, and that a whole checkpoint remains. A cover of the paths in use alone
would be smaller, but in a ring it is as likely to take the two healthy neighbours of a bad rack, and the moved ranks would then meet the same uplink.
Waiting for the whole outage timeout would be more cautious, but idles the job for five minutes. Mild loss no longer delays the blame of a single pair,
and a bad uplink no longer hides a bad port.

## Waits

A rank publishes when its call, or its run of failed tests, began, and the nodes that it waits for. After 2 s the agent tests TCP to those, so
a path on which a rank only waits to receive is tested, reported, and counts as in use. A wait is reported while the call lasts and the evidence is fresh.
That replaced the joining of short stalls, and the separate clock for a degraded network.

Links trickle and probes are lost behind a sound, full port too: 19 of 120 loaded jobs were told of a sick link. No measure of one link tells that from
a slow port, so pings now say whether their sender's interfaces move over 2 MiB/s, [a good part of it the job's](bugs/busy-machine-hides-wait.md). If either end's do, only a window of failed TCP tests is evidence.
At first a wait was reported again whenever its evidence lapsed for a moment, under heavy loss. A wait that began during a reported one is now the same outage.

## Results

On real processes, at default timeouts unless noted, on one overloaded machine. These ran before the last two small changes (joining a peer's hold, and how one stall replaces another).

| | Jobs | Outcome |
|---|--:|---|
| Hostile load, TCP | 96 | No eviction, and no report of a link |
| Hostile load, libfabric | 90 | The same |
| Two or three lasting faults | 104 | No healthy node lost. One [stayed stopped](bugs/sparse-overlay-misleads-blame.md) |
| Slow ports and heavy loss everywhere, scaled timeouts | 22 | Every long wait was reported, once |

[The summaries](../docs/data/blame/load-and-lasting.log) are kept. Two bad pairs stopped a job for about 56 s. `tocsin-sim mix` ran 400 mixes of faults on 12 nodes, and all went on within 80 s.
Two lost one healthy node, both with a rack of four beside a lossy port (seeds 118 and 161).

The last resort was not the cause. A port was blamed once it failed a peer that had one good path, and one good path proves little. In 161 a healthy
node's four neighbours were the lossy port and three nodes of the rack, which reach each other. In 118 a full port's neighbours included a port that lost 15%, one of whose paths measured 12%.
Leaving out the cut-off peers mended only 161. The peer's other paths must now be mostly good, and with that seeds 1 to 800 lost no healthy node.

## Size

It did not get smaller. These are `protocol/paths`, the tracker of network waits, the meters of ports and stalls, and the rank's record of its call.

| | Lines | Named constants | Files that hold them |
|---|--:|--:|--:|
| 777ccc2 | 1,387 | 38 | 9 |
| With corruption and holds (ec9e55b) | 1,588 | 42 | 10 |
| With the last resort and blocked calls | 1,897 | 41 | 6 |

Blame's numbers are now all in `protocol/paths/thresholds.hpp`. `TcpLink` and the checkpoint server's streams still detect stalls each in their own way.

## Limits

- A wildcard receive or a probe counts as waiting on every node that its node has had a link to.
