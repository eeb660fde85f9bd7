# Excluding a node on which ranks keep dying

**Problem.** A replacement started where its rank had died. With SIGBUS on one node, as from bad memory, the job ended
at the tenth crash while a spare idled. With SIGKILL in every checkpoint, as from a node that is out of memory, it
never ended. `--max-restarts` spent all its restarts on the same node. But a bug in the program, and somebody who kills
ranks at random, also make ranks die again and again, and neither is a node's fault.

## What happens to the node

These were weighed on paper, and only the last was built.

| Option | Drawback |
|---|---|
| Evict it | Its checkpoint replicas are lost, and its healthy ranks. A wrong guess cannot be undone, and could cost the majority. |
| The survivors count deaths, and avoid it | A replacement has no history, and a restart has no survivor |
| **It refuses new processes, and stays in the job** | A restart needs all nodes to agree on who is excluded |

A repair already went on to another node when one could not start a process, so a refusal needed nothing new. If all
refuse, the spawning rank asks again and none may. For a restart, a node nominates itself in the agreement that ends the
attempt, and one more round shows that all have heard (since [replaced](one-recovery.md) by a note in each vote). That leaves views and saved acceptor state alone.

## When

`bench/exclusion_rules.py` is a model of the rules, with 200 seeded trials for each random cell. A storm is 50 kills
for each node, at random. Each node keeps a score: one up for a round of deaths there, and down by a weight times the
mean number of deaths on other nodes meanwhile. It is excluded at 3. All but the first rule keep half of the nodes.

| Rule | Healthy nodes excluded by a storm: of 2 | of 8 | of 64 | Rounds until a faulty node of 8 is | at worst, after a storm | two faulty of 8 | two of 4 |
|---|---|---|---|---|---|---|---|
| Three deaths | 2 | 8 | 64 | 3 | never | 3 | 3 |
| The same, keeping half | 1 | 4 | 32 | 3 | never | 3 | 3 |
| Weight 1, floor -4 | 1 | 4 | 32 | 3 | never | 4 | 5 |
| Weight 2, floor 0 | 1 | 3.8 | 19.9 | 3 | 4 | 5 | 10 |
| **Weight 2, floor -4** | 0.77 | 0.41 | 1.22 | 3 | 8 | 5 | 10 |
| Weight 3, floor -4 | 0.56 | 0.07 | 0.15 | 3 | 8 | 6 | never |

Counting alone excludes every node that it may, and then has no room for one that is really faulty. The textbook floor
of zero is little better, since three in a row come by chance sooner or later. A lower floor lets a storm build up
credit, and -4 is about as low as it can go and still act before a rank's tenth crash ends the job. Weight 3 is kinder
in storms, but blind to two faulty nodes of four, and real clusters have more of those than of storms.

Real jobs (`tests/programs/checkpoints`) were then killed at random for 2 s, three times each. All finished correctly.

| Ranks, nodes | Deaths | Checkpoints meanwhile | Nodes excluded |
|---|---|---|---|
| 4, 1 | 554, 599, 575 | 118, 228, 168 | 0 |
| 4, 2 | 546, 579, 554 | 93, 122, 71 | 1 each time |
| 16, 8 | 642, 650, 685 | 8, 4, 5 | 0 |
| 16, 8 | 87, 81, 92 | 209, 187, 142 | 0 |
| 64, 32 | 296, 297, 289 | 2, 2, 3 | 0 |

(Rank 0 was spared, so of two nodes the second really did have twice the deaths.)

## When half are excluded already

At first an exclusion was for good, and none was made beyond half of the nodes. The history checker found the flaw
twice. Random kills excluded a healthy node of two or three, another then became faulty, and it was given over 1,400 ranks
while the healthy one stood by. No threshold cures that: three kills in a row on one of two nodes are common.

| Option | Drawback |
|---|---|
| No cap | A long storm herds all ranks onto one node |
| Exclusions lapse with time | Too late for a node that becomes faulty seconds later, and a faulty node comes back for no reason |
| **A new exclusion lifts the oldest** | If more than half are faulty, they take turns |

Only the last was built. Nothing is lifted for deaths that merely followed their ranks from an excluded node.

## When it is the rank

An exclusion names the ranks that died. One that has been named twice counts against no third node, so a bug costs two
nodes at most, and two faulty nodes in a row are still got past. It then meets the limit of [10 crashes](repair.md).
An exclusion that names several ranks is not held against them once the job has confirmed another checkpoint.

SIGKILL had no limit. A plain count cannot tell it from a storm, which in the third row above killed each rank some
forty times for a handful of checkpoints. But a rank that is killed at random outlives other ranks' deaths now and then. So the
job ends when a rank is killed 20 times without that and without a checkpoint. Kills that wander from rank to rank, and
stop all progress, end it after [200 recoveries and a minute](bugs/spawned-crash-rolls-back-for-ever.md).

## A node on which ranks cannot start

Another build of a library on one spare, or one node's hung mount, ended the job with 127 while a healthy spare idled. Both now lead to the
same exclusion, at once and with no score. The same limits hold, so a file that has changed everywhere costs two exclusions and then ends the job.

A hung mount must be told from a program that is slow to reach `MPI_Init`. These were weighed on paper.

| Option | Drawback |
|---|---|
| A shorter timeout for a start | It excludes the node of a rank that works for a minute before `MPI_Init`, and spends a restart on it |
| See whether the process uses any CPU | A wrapper that sleeps uses none |
| **After 30 s the agent opens the program's files itself, and waits 10 s** | A file that only a wrapper reads is not tried, so that waits for `--outage-timeout` |

A plugin of another build that is loaded after `MPI_Init` still ends the job, since its results may already be in a checkpoint. So does a
failure to start before any rank has reached `MPI_Init`, since nothing yet says that the program can start anywhere.

Deaths on other nodes could hold a node's score down until one rank's tenth crash ended the job. That limit now first excludes the node.

## Limits

- An exclusion is lifted only to make room for another, even if it was bad luck or the rank's bug. It costs a spare or
  some speed.
- A node that becomes faulty after deaths elsewhere takes up to 8 rounds to be excluded, so up to 8 of `--max-restarts`.
- If half of the nodes lose a rank in every round, the score is slow: two of four take 10 rounds, and four of eight are found by a rank's limit on crashes.
  More than half are found [only when the job would otherwise end](bugs/most-nodes-sick-ends-job.md).
