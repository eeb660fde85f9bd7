# A port that flaps many times a second is never evicted

**Still open:** `tests/known_bugs/network/flapping-port-is-never-evicted`.

**Showed.** A port was down for 5 to 35 ms and up for 10 to 50, and so lost 40%. The job crawled at a fourteenth of its speed, with the right data, and the node stayed.

**Found by** a check of promise 15 with other shapes of loss.

**Cause.** A train of probes is sent back to back, so such a burst takes all of it or none. Trains that are lost whole do not count, and three whole ones in a row clear a path.
Both rules are what lets repeated cuts pass, as promise 6 demands.

**Tried,** in 200 simulated runs of four nodes each:

| | That port stayed | Healthy nodes lost |
|---|--:|---|
| As it is | 200 | None to bursts of 10% |
| Up to three missing trains count as lost | 199 | The same |
| And three whole trains no longer clear a path | 5 | 200, to the tolerated `port-flapping-loss` |

To spread a train over its round would measure such loss. But [a full queue is known by the tails that it drops](slow-full-port-evicts-gather-root.md), which needs them back to back.
That takes a second kind of train, which has not been built.

**Cost.** None, since nothing was changed.

Reproducers: flapping-port-is-never-evicted
