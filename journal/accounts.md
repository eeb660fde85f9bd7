# A run's accounts

## The problem

Goodput read 98 to 99% for a job that a slow host had halved, and for one that took three times as long under `--protect` because it made many small files.
All counts belonged to one `mpiexec`, and a resume emptied the event log. So nobody could say what faults had cost a run of several allocations.

## Adding up the nodes' delays

| Option | Outcome |
|---|---|
| `tocsin status` sums the nodes | Ranks that all write at once would count once for each node |
| It takes the largest | Delays that follow each other on different nodes would count once, and those of a drained node would vanish |
| Each node announces its own | A flood from every node, in every period |
| **Each node keeps the job's total, as a Lamport clock** | Chosen (`agent/protect/accounts.hpp`). A node tells its overlay neighbours at most once a second, and only if the total has grown by 20 ms |

A node adds its own delay before it takes a neighbour's total. In the other order, two nodes whose timers are out of step would count one delay twice.

## What watching costs

The case is one rank that makes 3,000 files of 2 KB, with 1 ms of work for each, on ext4 on a busy machine. It takes 3.4 s unprotected.

| Counted | Protected | True goodput | Shown |
|---|--:|--:|--:|
| Nothing | 10.5 s | 35% | 98% |
| The time in which the tracer works | 9.0 to 11.6 s | 30 to 38% | 63 to 68% |
| **That, and each turn from its start to its end** | 24 to 66 s | 10 to 21% | 20 to 25% |

The last row is from a far busier machine, where the case took 5.0 to 6.3 s unprotected. Its three runs showed 1, 7 and 10 points too much.

The first count missed 2 s of the kernel's work on the rank's own thread, and the waits to be woken. The second includes the time of the call itself, which the program would spend anyway.
So it is limited to calls by path, which hold up all other such calls on the node. A write is counted only until it is let go.

The tracer reads the clock twice for each batch of stops, and once for each change. It finds the folder by sampling a path every 5 ms of that time.

## Keeping the totals

| Option | Outcome |
|---|---|
| In each checkpoint's roster | A power cut would erase all since the last flush, which is just what it has cost |
| A file that every node writes, often | A thousand writers on a shared folder |
| A file that the first node writes | With a folder on each host, its disk may be the one that is missing |
| **The nodes take turns, one in 5 s, and all write after a restore and at the end** | Chosen. A resume takes the newest that any host has, in the vote that it held already |

The record has the useful time in each of the last 16 checkpoints. Whatever a rollback or a resume goes back over is the difference.

A node that was evicted may write last, and with the most time elapsed. So records are ordered by their job, then by their rollbacks, and only then by their time.

## Waits of a restore

A rank that waited for a lock did so by itself, and the status listed no wait. To report each such place from the rank would miss the calls that block in the kernel.
So the agent registers the whole step as an indirect wait, which a stalled disk or link explains. A restore that is merely long is listed too, after 12 s.

## The line at the end

Scripts expect nothing on standard error from a short job that went well. So the line comes only after a rollback or a resume, which have printed already, or after ten minutes.

## Left

- A rewind over more than 16 checkpoints counts as one over 16.
- A run that begins again because it had no checkpoint on disk counts from zero.
- A job that ends for a lost majority writes its totals, and prints no line.
- A helper process that the tracer holds counts as a delay, even if no rank waits for it.

Reproducers: goodput-leaves-out-watching-of-files, resume-erases-record-of-faults
