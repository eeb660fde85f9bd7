# With 200 ms of delay, evictions came later than promised

**Showed.** A tester of network faults found it, with eight nodes on a switch that held each frame for 200 ms. A silent node often took over 5 s to be evicted, and one whose programs
were killed over 2 s. Promise 7 says 5 s and 1 s.

**Cause.** An eviction is a chain of trips through the network, and each waited for the one before. A silent node's ballot began only when the pause tolerance had passed.

**Fix, for a silent node.** A witness knows the least delay of its link. It asks for the ballot three such trips early, which accuses nobody. And it counts its report's trip to the proposer
as a part of the margin for a late answer, since the proposer keeps asking the suspect meanwhile. In 600 simulated runs on 3 to 32 nodes, the worst time fell from 5.19 s to 4.87 s.

**Why 1 s cannot hold.** That is five trips, with no time for anything else, and the promises need at least five.

| Trips | What travels | Why it cannot be left out |
|--:|---|---|
| 1 | The close of the dead node's connections | Nobody knows before |
| 2 | A connection attempt, and its refusal | A close shows only that one connection has ended, and a live node must stay (promise 6) |
| 1 | The witnesses' word, to a majority | An eviction needs a majority (promise 9), and most of it are not witnesses |
| 1 | The majority's votes, to everybody | Nobody may act on an eviction that another ballot could still overturn |

Even that would take every node writing to every other. Ours takes eleven trips, or 2.3 s: the first three, a request to the proposer, two to prepare, two in which the suspect
may still answer, two to accept, and one to tell everybody.

**Still open.** When a quarter of 32 nodes fall silent together, half of the runs take over 5 s, and the worst 6.9 s. Delay that begins during the job is not made up for, since it may be a queue.

**Test.** `LossOnASlowNetwork.ASilentNodeStillGoesWithinFiveSeconds`. `CutsOnANetworkThatHasAlwaysBeenSlowAndLossy` checks that promise 6 has not paid for it.

**Cost.** On a slow network a pause of under 3 s may start a ballot, and a node that comes back has up to 200 ms less to answer. The agents' wire format changed.

Reproducers: delay-slows-eviction
