# Agents kept a slow network full after a pause

**Showed.** Twelve idle nodes, whose ports carried 120 packets a second behind a queue of 1,000. Half were paused for 2.5 s, twice. The queues never
drained, nobody had a majority, and all exited with 75. A cut of 3 s did the same, and so did a starved delay line in the tests.

**Found by.** The review of b32fbab.

**Cause.** Everything that an agent does about a late answer made the next one later: ten probes a second to each neighbor, three copies of each by
detours, TCP probes, path tests of 90 packets a second on every link, and ballots. And a heartbeat whose echo was over 1.6 s old counted as silence.

**Fix.** Each control link measures how long a round trip waits in queues, and over 500 ms it is congested (`links/round_trip.hpp`). Then:

- Messages that timers repeat are paced, and share a datagram. At worst a node is back at about twice the rate of its heartbeats.
- The detector's probes and timeouts start later by that delay, and any echo that is new counts as a round trip, however slow.
- The link takes no detours, and its path is not tested for a window.
- A TCP connection is not tried again, or given up, before an answer could have come. Without that, real ports of 130 packets a second still stayed full of SYNs.

That measurement comes a round trip late, so less is sent before it too. Detours to a silent peer thin out from the first second, an isolated node probes twice a
second, a path test sends long trains only once it has seen loss, and the nodes' background tests no longer start together.

**Test.** `SlowPorts.*`, with ports of a limited rate in the simulator: 11 of its 24 cases failed before. `Connector.*`. The tests' delay line now has priority, and
fails its test if it loses a packet.

**Cost.** A node that dies behind a congested port is found later by the queue's delay, 8 s at most. A bad port is not blamed while its paths are congested.
No format changed.

**Left.** Only delay counts as congestion, since loss alone cannot be told from a bad network. In the simulator, ports of 120 packets a second with a queue of 30
stayed overloaded in about a fifth of the runs, and ports of 70 a second took about a minute to drain.
Real ports of 120 with that queue stay overloaded too, with or without a cut ([test](../../tests/known_bugs/network/slow-ports-stay-jammed)).

Reproducers: congestion-collapse-after-pause, brief-cut-jams-slow-network-for-good
