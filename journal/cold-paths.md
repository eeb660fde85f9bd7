# Evicting over paths that have gone cold

## The problem

With more than 256 machines, our test network holds up the first packet to a peer that has not been
spoken to for half a minute, by seconds if many start at once. An eviction met that three times in a
row: the witnesses' alarm, the judge's roll call, and everyone's answer. It has about a second to spare.
Worse, a roll that has no majority after 1.5 s takes the network for split, and rival judges step in.

We have only that network's description, since we never got so many machines. The simulator's `--cold-ms`
stands in for it, with a fixed delay.

## Options

Switches in d395a89, which 2115f8d removed. **Simulated**, 512 nodes; median seconds to the last
survivor, by `tocsin-sim evict --runs 4 --cold-ms DELAY`. With no delay it takes 3.94.

| Kept warm | 200 ms | 500 ms | 2 s | 2 s, `--victims 128` | 500 ms, `crash` | Datagrams that a node sends in 20 s |
|---|---|---|---|---|---|---|
| No path to a judge | 4.16 | 5.59 | 22.9 | 8.39 | 2.59 | |
| **Between everyone and the next four judges** | 3.94 | 3.94 | 3.94 | 4.19 | 0.18 | 4; a judge, 511 |
| Every path | | | 3.94 | 4.21 | | 511 |

A judge sends and receives 51 datagrams a second more. At the 90 µs that each costs on those machines, tunnel
included, that works out at 0.5% of a core, and 0.9% with 1,000 nodes. Warming every path would charge all
nodes that. Above 2,048 nodes the judges' paths are left cold.

We did not build warming on first suspicion. It is free while all is well, but gains only the 2 s
between suspicion and the roll, for three delays, and nothing for a crash.

The line of judges used to be shuffled for each view, so a second eviction would have found a cold
judge. It is now shuffled once. A round of warming is spread over 4 s, and one begins at the start and
after each view.

## What is still cold

The tree of a job-wide agreement is kept warm in the same rounds. A smaller group's agreement, a spawn and
a new data link are not: any pair of nodes may be needed. They pay the delay in time only, unless it nears
the 10 s after which a link counts as broken. So does an eviction that takes all four judges at once.
