# An overtaken heartbeat passed for a lost one

**Showed.** In an idle simulated job of 512 nodes, on a network that lost nothing, a few nodes sent 183 datagrams in 10 s where 160 are allowed. Four seeds of five showed it.

**Cause.** Two neighbours that probe each other at the start each send a probe and an answer within one millisecond. Heartbeats were ordered by their timestamps alone, so if the second arrived first, the first set the count back.
The third then seemed to follow a gap, and the path was tested for some seconds.

**The rule.** Heartbeats are ordered by their time, and then by their number. 61 seeds of 61 pass.

**Test.** `tests/protocol/detector/peer_monitor_test.cpp`.

**Left.** A heartbeat that overtakes another later on still has its path tested, as a loss does. Two are sent that close together only while a neighbour is being probed.
