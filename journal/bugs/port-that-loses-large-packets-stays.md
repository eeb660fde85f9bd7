# The sick part stayed, and the job hung or exited with 75

**Showed.** Nobody was evicted for a port that lost half of its large packets, for one that passed no TCP and was also cut off for 1.5 s in every 6.5, or for one that corrupted
beside 5% of loss everywhere. For a bad uplink between 19 nodes and 21, the last resort took nodes of both sides, or none. A tester of network faults found all four.

**Found by.** The review of b32fbab.

**Cause.** Loss was measured with small datagrams alone. Each silence erased a path's evidence. A stuck link counted only on a path without loss. And cut-off nodes were
picked one by one, each by its own ten paths, of which about half are bad on either side.

**Fix.** The tests see what the data sees, and evidence adds up.

- A TCP test sends its block as separate segments, and asks the kernel how many were lost (`paths/segment_loss_meter.hpp`). Segments that were only late do not count.
  Once that is clearly more than the probes lose, it is the path's loss, and needs a [hold](../full-ports.md) like any other. Padding the probes instead would have quadrupled
  the tests' traffic, and missed a fault of TCP alone.
- The time in which TCP fails adds up across silences that promise 6 tolerates. The first second after each counts for a quarter, so that a port which only flaps is safe.
- Loss does not explain corruption, so a link that [corruption stops](rare-corruption-evicts-healthy-nodes.md) counts whatever the loss. Any other stuck link on a lossy path
  counts [shortly before the outage timeout](loaded-bad-port-ends-job.md).
- The last resort first removes whole groups: those that no good path joins to the largest group, and whose paths to it are bad.

**Test.** The simulator's `port-large-loss-*`, `port-tcp-loss-50`, `network-large-loss-*`, `port-*-and-silent` and `port-corrupts-amid-loss`. `ABadUplinkOfAlmostHalfOfTheJob`,
`ALinkThatStaysStuckOnALossyPath`, and `test_a_port_that_loses_only_some_of_its_large_packets_is_found`.

**Cost.** A TCP test that had to resend keeps its socket for a second. A full port that spares the probes may now get a hold.

Reproducers: port-that-loses-large-packets-stays, bad-port-that-goes-silent-ends-job, mild-loss-hides-corrupting-port, bad-uplink-of-large-rack-ends-job
