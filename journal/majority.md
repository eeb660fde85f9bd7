# Membership views: eviction by Paxos, and which nodes count towards the quorum

## The problem

A detector can be wrong, and in a partition both sides' detectors are right. If each side acts on
its own, there are two jobs writing to one set of files. In the comparison in
[detector.md](detector.md), a 60/40 split had the smaller side declare all 308 nodes of the larger
dead under both alternative detectors. Agreement, besides, relies on every node seeing the same evictions in the
same order.

## The protocol

Each view is decided by one instance of Paxos among the nodes of the view before. Only this design
was built; the others were weighed on paper.

| Design | Why not |
|---|---|
| Raft, or any standing leader | The leader's heartbeats to everyone are a second detector, with a load that grows with the job even when nothing is wrong. Views are far too rare to repay that. |
| Rapid's fast round | It needs three quarters of the nodes to propose the same thing, so a 60/40 split takes the fallback, which is Paxos. Both would have to be written. |
| A small fixed set of acceptors | Losing three nodes of five would end a job of a thousand. |
| Paxos over the overlay | It spreads the load, but multiplies every phase by the number of hops, and a cut overlay could hide a majority that exists. |
| **Paxos from one proposer straight to everyone** | Chosen. |

Nothing is sent until some node has a change to propose. The nodes then take turns as proposer, in an order
that is [shuffled once](cold-paths.md), twice as many with every 120 ms. In index order, losing the first rack
would take all the preferred proposers.

Paxos's first phase also collects the evidence. The promises carry the suspicions, so an eviction uses only
what a majority says while the proposer is in touch with it. The prepare goes out when the first silence
reaches 3 s, and so has its majority before any suspicion times out.

**A healing network is the dangerous moment.** After 20 s of outage every suspicion has timed out, and
the first majority to form would evict the rest. So a proposer that has been without a majority evicts
nobody for another 3.8 s, and witnesses start their clocks again when a lost neighbor returns. If
the network takes longer than that to come back, the late nodes are evicted, as any silent node is.

**The proposer's load** is one datagram to each node every 250 ms while a ballot is open, in bursts of
64, and one each for the accept request and the result. A clean leave is nothing but the protocol:
`tocsin-sim evict leave` took 6 ms at 16 nodes, 31 ms at 512 and 56 ms at 1,000, with 20 µs charged
for a send and 10 µs for a receive. At 10,000 nodes, in one run each, a silent node went in 4.26 s
and a crashed one in 0.77 s. Not far beyond that, the proposer would need help.

A node that misses the result sees a higher view number on the next datagram from anyone, and asks.

## What counts as proof of a death

A node that has left should not count against the majority, or a two-node job could not outlive node
0's leaving. That is less simple than it sounds. Take nodes A, B and L, with B cut off. A and L vote
to evict B. Then L leaves, and its leave notice reaches B. Of the two nodes left, B may be the lower, so
it wins the tie and evicts A. There are two jobs, although L really is gone.

What makes it safe is that a leave notice carries the node's acceptor state. A proposer that leaves a node
out of the count must adopt what that node had accepted, and must yield to a higher ballot that it
had promised. Two proposers' majorities then either meet, or one of them contains a node whose leave notice
the other holds. `models/eviction.pml` checks this for four nodes and three ballots, with each proposer
knowing any subset of the leave notices: 5.6 million states, and no violation. Taking out either of the
two rules breaks it, and `models/check` requires the broken variant to fail.

So the test is not whether the node is surely dead, but whether we hold its final acceptor state:

| Evidence | Surely dead | Proof |
|---|---|---|
| A leave notice, under the job's key | It will never vote again | **Yes** |
| A refused connection | No: a firewall can do that | No |
| The agent's saved acceptor state, sent by the parent that reaped it | Yes | **Yes** |
| A bare `waitpid`, or a scheduler's report | Yes | No: it may have voted just before |
| A restarted agent on the same port | Yes | No: the state died with the old one |

The saved state came later, and has [a file of its own](saved-acceptor-state.md). Nothing helps against a power loss.

## What the rule costs

- **Two nodes.** The job survives any fault of node 1, and any end of node 0 that is proved. If
  node 0 loses power or all its programs, node 1 waits for a minute and exits. And node 0 always has a majority, so an outage of 20 s, or
  its own failure to receive, evicts a healthy node 1. Use three nodes.
- **Losing most nodes at once, without proof, ends the job**, even if the survivors hold every checkpoint. Losing
  them a few at a time does not, since each view has its own majority.
- **A minority takes a minute to give up.** Its processes are [stopped](leases.md) meanwhile.
- **Time.** For a silent node, the ring detector, which asks nobody, was 0.23 s faster at 512 nodes.
  The commit is a small part of that; most is the wait for a sparse heartbeat to be missed.

## The lease

A frozen node's ranks may thaw before its agent has learnt that it is evicted. The lease [stops them](leases.md)
until [the job has granted a new one](lease-grants.md). The protocols do not rest on it: if
a clock stops with its machine, the lease runs on, and the survivors are still protected because
each drops whatever an evicted node sends. After a harmless pause it costs one round trip.
