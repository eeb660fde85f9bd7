# Context ids: allocated with an epoch, reclaimed and reused

## The problem

A notice names a group. It may arrive before the group exists at that node, or long after it was
freed, and the agent that forwards it may have no member at all. The early one must be kept, the late
one must hit nothing, and a run that frees a million groups must not remember a million things. The
difficulty is that an agent cannot tell early from late by looking.

## Options

The first three were weighed on paper; only the last was built.

**A bitmask allreduce of free context ids**, as MPICH and Open MPI do. The id is unique only among the
group's members, so two disjoint groups share one, and a job-wide flood would revoke both. A flood
per group avoids that, but then ranks or their agents must keep an overlay for each, and a member
that has freed the group is a hole in it. It also costs rounds of allreduce on the path of a shrink.

**Ids of 64 bits, never reused, with notices forgotten after a time.** Nothing can be stale, and
creation is cheap. But a rank may hold a revoked group for hours, or be stopped just before it learns
the id, so no time is long enough; and promises here must not rest on a clock.

**The same, forgotten after a stability wave** that asks every node whether anyone still holds or
awaits the id. That is correct, but the wave involves the whole job whatever the group's size, and
a forgotten notice that arrives again looks new. So it needs tombstones or a watermark per creator,
and one long-lived group pins that watermark.

**Ids with epochs.** Each node owns some ids. It allocates one with an epoch, and reuses it with the next
epoch only when every member node has returned it. At most one epoch of an id is in use, so "the
highest revoked epoch of each id" is all the state that there is. It only grows, so it can be flooded
and merged in any order: an early notice is kept because it is simply stored, and a stale one is
below the current epoch. Nothing is ever forgotten, and nothing needs to be. The wave is still there,
but it involves only the members, and is off every critical path: freeing sends nothing, and the
owner reclaims 32 ids at a time.

## The subtle part

"Nobody here holds this id" does not mean that it can be returned, because it may be on its way to a
slow member. So an id is requested only after every member has entered the creation, and a node
returns it only when the creations that they had open at the reclaim request have ended. The agent must first
read its channels, or the slow member's "I have begun" may still be queued in one.

Both steps are needed. With the first removed, 88 of 200 random seeds reuse an id that is still held;
with the second removed, 1 does (`tocsin-sim sweep --seeds 200`, on a changed copy of 84a6c0a).

## Measured

    tocsin-sim stale --cycles 100000

Twelve simulated nodes create 200 groups a second, while 2% of datagrams are lost, 2% are up to a
second late, and 5% are replayed or tampered with. There was no wrong revoke and no lost one. One id
was allocated 919 times. Members found their group already revoked on joining 138,646 times, and 206,426
revokes were made after another member had freed the group.

Most records on any node (revoked ids, allocations, references, agreement outcomes), in each tenth of the run:

    418 449 477 475 483 477 493 518 543 519

That is a high-water mark, and so it creeps: an id is added only when all are in use, and the longest
stall seen so far sets how many that is. A million cycles, also with no wrong or lost revoke, ended
at 861.

We later traced a million cycles, with counters added to 1356b94. Nothing accumulates: the ids
in use averaged 55 or 56 in every tenth. The busiest allocator had 63 ids from cycle 40,000 on, which is its batch of 32 and
what it allocates during the longest reclaim, of 0.5 s. A node keeps one revoke and about one outcome for each id of
every allocator. So the bound is set by how many groups are alive or being reclaimed at once, and not by how many there have been.
That run ended at 522 records; we did not run the older code again to find the stall behind its 861.

What does grow is the record of deaths, which are final. Killing one rank of four 4,000 times, we saw steady growth for each of
160 bytes in another node's agent (100 on its heap, 60 on the board), 180 in a rank (120 and the same 60), and 760 in the victim's
own agent, which keeps its cause and a slot on the board. A job ends at a million deaths.

It was twice as high at first, 1,018 after 10,000 cycles, which failed the test's limit. We suspected
a leak. The cause was reclaim requests waiting for resends that had become far too slow; see
[links.md](links.md).

## An unrelated creation exhausted the ids

At first a reclaim request waited for every creation that was open on the node. That was listed here as a cost, with
an unfinished `MPI_Comm_idup` as the example, but a blocking call does it too: one rank waits in
`MPI_Comm_dup` of the world while its neighbours make and free communicators of their own. On 32 nodes
their 49,152nd failed. A reclaim request now names the id's members on that node, and waits only for them. The
price is that a rank tells its agent the members when it requests an id, and not just their nodes.

## Costs

- A node owns at least 16,384 ids; when all are in use, creation fails.
- The ids of an evicted node are never reused.
