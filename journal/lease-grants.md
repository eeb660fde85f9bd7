# Who grants a lease, and what an eviction waits for

## The problem

[A node's processes stop when its lease ends](leases.md). That protects their successors only if the lease has ended by the eviction, and nothing made sure of it.
The lease was renewed by one rule (most neighbors have echoed a heartbeat), and the eviction was decided by another (most credible witnesses have timed out). Two constants kept them apart in the common case.
Testers found four ways between them, all with wrong files and status 0: [a rack](bugs/evicted-rack-goes-on-writing.md), [a suspended host](bugs/thawed-host-overwrites-finished-results.md),
[a bad port](bugs/node-with-bad-port-writes-after-eviction.md) and [a short tolerance](bugs/short-pause-tolerance-evicts-within-lease.md). Writing down what each lease rests on found [a fifth](bugs/late-founder-gets-first-lease.md).

The rule is now that **whatever renews a lease also blocks the eviction**. We first put it into the simulator's checker, and 87 of 150 random series of faults broke it on the old code.
That count includes nodes that kept their lease as they left, which do kill their ranks first.

Three things had to stay. Half of the nodes may fall silent and must be evicted within 5 s. The neighbors of a paused node must go on. And an idle node's traffic must not grow with the job.

## Options

Only the last was built. The others fell on paper.

| A lease needs | Why not |
|---|---|
| Most neighbors, and the eviction waits for the longest lease | There is no longest: a minority can renew itself for ever |
| A majority of the job, by gossip of everybody's times | Each heartbeat grows with the job, and the news is a second old for each hop |
| A fixed committee | Its traffic grows with the job, and it can be in the minority |
| Most neighbors, and a long lease from the job as well | When a fifth of the nodes go, some have lost most of their neighbors. Those wait out the long lease, far beyond 5 s |
| Three quarters of the neighbors | Whether a minority can keep itself going then depends on the random overlay |
| All neighbors, or else the promises in a ballot | Ballots would begin at every pause, and a lease would wait for their back-offs. A frozen half would look like an outage |
| **All neighbors, or else a majority of the job** | Chosen |

## What ships

`protocol/leases` has the rules, and `models/lease.pml` checks them: 5.1 million states, and each of six rules breaks it when taken out. Two of those variants are the old code.

- **A grant** is a pledge that the grantor's vote will not count towards the holder's eviction until the grant has ended. Grants travel in the heartbeats, which cost 9 bytes more.
- **All neighbors**, each with a lease of its own, are enough. An eviction then needs only one neighbor whose grant has ended, and the first witness to time out is one.
- **A majority** is enough too. Up to 11 nodes all are neighbors, so heartbeats do. In a larger job, the neighbors of a late node ask one node to **call the roll**, four times a second.
  That is one datagram each way for every member, however many ask. The caller's load grows with the job, as a proposer's does, and only while a node is late.
- **The wait comes between choosing and committing.** An acceptor stops granting, and says how long its grants still run. So it covers every cause of an eviction, and a proposer that takes over waits again.
- **A node that accepts its own eviction** gives up its lease, which saves most of the wait for a bad port. One that leaves gives it up too, so that processes which are not dead yet can write nothing.

Earlier views were the hard part, since a node that never hears of a view keeps asking in the old one.

| It could get a lease from | What stops that |
|---|---|
| Members that have accepted the next view, and never learn of it | An acceptor grants nothing, to anybody, until it enters the next view |
| A majority of the old view that no majority of the new one meets, as node 0 of two when a third has joined | For 3.8 s after a view or a leave, the acceptors must be a majority of all the recent views together |
| Its old neighbors, while a new neighbor testifies | A new neighbor first waits as long as such a lease can last |

The model has one view, and checks only the first of these. The simulator's scenarios fail without the third. None fails without the second, or if a node counts grants from a later view than its own, so those two rules rest on the argument alone.

## Wrong guesses

- We first let a neighbor's grant run as long as any other. A node that fell silent with all its neighbors would then have gone after 9 s. So a grant also tells how long the grantor's own first-hand lease runs, and the holder keeps within 0.5 s of that.
  A limit by the grantor's whole lease cannot be that tight, since it would shrink around every cycle of links.
- At first every heartbeat got a grant. A deaf node then kept getting them, and went after 4.8 s, or 5.3 s at worst. A heartbeat now gets none while its sender is asking in vain for an answer.
- Answering each neighbor's first heartbeat at once sent two datagrams together. They overtook each other, which looks like loss, and floods then went without their tree for 20 s.

## Cost

`tocsin-sim evict`, seconds until the last survivor knows, median / worst:

| Fault | Runs | Before | After |
|---|--:|---|---|
| `power-off`, 3 nodes | 100 | 3.93 / 4.07 | 3.93 / 4.07 |
| `power-off`, 16 nodes | 100 | 3.93 / 4.05 | 3.93 / 4.05 |
| The same, `--delay-ms 200` | 100 | 4.73 / 4.85 | 4.73 / 4.85 |
| `crash`, 16 nodes | 100 | 0.19 / 0.39 | 0.19 / 0.40 |
| `cut`, 16 of 32 | 100, 300 | 4.44 / 4.80 | 4.43 / 4.85 |
| `power-off --with-witnesses`, 128 nodes | 10 | 4.29 / 4.57 | 4.59 / 4.82 |
| `deaf`, 16 nodes | 100, 300 | 4.15 / 4.61 | 4.34 / 4.92 |
| `deaf`, 10 nodes | 300 | | 4.43 / 5.05 |
| `lossy` (80%), 16 nodes | 40 | 18.4 / 22.2 | 18.8 / 23.3 |

An idle node of 128 sends 12 datagrams a second as before, and 739 bytes where it sent 634. These later evictions follow from the rules:

| Case | Later by |
|---|---|
| A bad port that passes none of the proposals, or none of the answers | Up to 4.8 s. All leases end meanwhile, so the whole job stops for the last 2 or 3 s |
| A `--pause-tolerance` under 1.6 s | Up to 0.85 s, and still within 2 s of the tolerance. Under it, the neighbors of a late node may also stop for a moment, if that is the first to be asked for a roll call |
| A node falls silent with all its neighbors, within about 5 s of another view | About 5 s |
| Its last neighbor is lost between the proposal and the commit | 4.9 s for each hop across the overlay, and two more: about 30 s at 512 nodes. All ranks are stopped meanwhile |

## A slow path, which is still open

In a job of over 11 nodes, a node with over a second of delay each way gets no lease from a roll call. Its answers are to rounds that no longer count, and it goes on to another caller before a result can come.

We tried to count an answer to any round that the node has not answered before, to give it a patience that follows its round trip, and to have it keep the caller calling ("leases: try to let a node behind a slow path keep its lease").
In the simulator, a node of 16 with 1.2 s of delay then had no lease for 7% of the time, where it had been 99%. But if the slow node was the first that all ask for a roll call, it still had none for over a third of the time with 15 of 60 seeds.
With one seed another node lost its lease too, and we did not find out whether it did so before. So the change was taken back.

A first guess was that the node applies too late, and that changed no count. The next is that such a path looks congested, so that its datagrams are paced by up to half a second each way. We have not tested it.
No roll call can help once the round trip is longer than the lease. Such a node should be evicted instead.
