# Healthy nodes were evicted one after another

**Showed.** A port that corrupted 0.8% of its large packets stayed, and each node that sent to it was evicted. A burst of corruption of one second cost a sender that then
computed. On a network that dropped packets over 1,300 bytes, a node went every 15 s. A tester of network faults found all three.

**Found by.** The review of b32fbab.

**Cause.** A link that was stuck while the tests passed made its path the only bad one, and the higher end went. But the other paths were good only because they had never had to
carry what that link did: a record of 1 MiB, or a datagram of 1,400 bytes. After the burst, the receiver went on calling its link stalled though nobody was trying to send.

**Fix.** Paths are compared only in what all of them were tested with.

- While a link stalls amid corruption, all paths of both its ends are tested four times a second, and the corrupt tests are tallied. A path with a tenth as much corruption as the stuck one
  is no longer good. An end is evicted only when the other has passed so many tests that chance explains that once in a thousand times. If corruption is everywhere, nobody is.
- A path under test carries a probe of the agents' full size about once a second (`paths/full_size_check.hpp`). That size is now 1,232 bytes, which fits any IPv6 path.
  On a network with a still smaller MTU all paths are bad alike, and the job waits and says so.
- A link counts as stalled by bad records only while they keep coming, and from the second in a row.

**Test.** The simulator's `port-corrupts-rarely`, `port-corrupts-amid-corruption`, `pair-corrupts`, `network-corrupts-rarely`, `network-small-mtu` and `port-small-mtu`, whose ring now sends long
records. `TheSmallestMtuOfIPv6` and `TcpLink.BadRecordsAreNoLongerReportedOnceTheyStopComing`.

**Cost.** The agents' wire format changed, and their long messages take 15% more datagrams. Among three nodes, clearing an end can take 30 s.

Reproducers: rare-corruption-evicts-healthy-nodes, corruption-burst-evicts-computing-sender, small-path-mtu-evicts-node-after-node
