# A port that lost packets in bursts passed for a full one

**Showed.** An idle job's port dropped 10 packets in a row of every 25. Hold after hold proved nothing, and its node stayed for 40 to over 75 s.

**Found by** an attack on [the fix for slow ports](slow-full-port-evicts-gather-root.md), which had caused it.

**Cause.** The tails of the trains had to lose four standard deviations more than their heads. That deviation was worked out for probes that are lost one by one, and bursts vary about twice as much.

**Fix.** A queue takes no heads, and bursts take them as often as tails. So the trains of the last window that lost more of their heads give a second estimate, and the larger counts.
In traces of real ports, that took the bursts from 5 deviations to 2.5. For sound ports of 1 to 8 Mbit/s, which showed 14 to 26, it changed nothing on any path in 11 holds.

**Test.** `LossMeter.BurstsThatHaveLatelyTakenMoreTailsThanHeadsDoNot`. Of nine real jobs, eight lost that node within 30 s, and one after 32 s and a single hold, on a machine with three times as much work as cores.

**Cost.** None was seen.

Reproducers: bursty-port-passes-for-a-full-one
