# A gather through a slow, sound port evicted its root

**Showed.** With no fault, 16 nodes gathered into a port of 8 Mbit/s with a queue of 64 packets, and the root's node was evicted just after a hold. So it was with 4 or 8 nodes at 1 to 4 Mbit/s.

**Found by.** A tester of recent fixes.

**Cause.** A [hold](../full-ports.md) stops the job's traffic, but not the tests. Those alone overflow such a queue, so its paths stayed lossy, and the rate was too low to count as load.

**Fix.** A queue that overflows drops the tail of a train of probes, whose head has filled it. A fault drops any probe alike. So each node compares what the two halves of the trains have lost
(`LossMeter::TailDrop`). If the tails lost four standard deviations more in a hold's last third, the hold proves nothing: about the node's port if most of its paths were in trouble,
and otherwise about that path. The slow ports that were looked at showed 13 to 23.

**Test.** `ASlowPortThatAGatherFills.*`. On real processes, 10 jobs of 110 s at 0.5 to 10 Mbit/s lost no node.

**Cost.** A port that is bad, and also so slow that the tests overflow it, stays until [shortly before the outage timeout](loaded-bad-port-ends-job.md). A job that keeps such a port full is held for 6 s
in about every 22. No format changed.

Reproducers: slow-full-port-evicts-gather-root
