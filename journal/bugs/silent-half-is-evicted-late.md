# A silent half of the nodes is evicted late

**Showed.** When 16 nodes of 32 fell silent together, 3 runs of 3,000 took 7 s to evict them, where 5 s is promised.

**Found by.** [The simulator](../detector.md).

**Cause.** A survivor whose neighbors have all fallen silent takes that for an outage (`ViewConsensus::on_suspicion_report`). After an outage, a proposer evicts nobody for 3.8 s, so that the rest can reconnect.
That this wait is the delay is inferred from the fourth row below, and from its length. We first blamed the depth to which successors are watched.

**Not fixed.** Each of these ran on the same 3,000 seeds, the fifth on 6,000:

| Change | Worst time |
|---|--:|
| None | 7.02 s |
| Successors are watched three positions deep, or four | 7.02 s |
| An isolated node probes successors too | 7.02 s |
| Isolation is no evidence of an outage | 4.92 s |
| An isolated node lets others propose first, for 0.5 s | 7.02 s |
| The same, for 1.9 s | 7.02 s |

The fourth cannot stay. By the code, a node that was really cut off would lose a part of the evidence by which it exits at the outage timeout, and waits for the others once the network has healed.
Why it does not help to let others propose first was not found.

**Test.** [`silent-half-is-evicted-late`](../../tests/known_bugs/fencing/silent-half-is-evicted-late), which is expected to fail.
