# Acting on hangs and slow hosts

**Problem.** A job that hung used up its allocation, and a host that was five times too slow was called healthy. Neither is a fault that heartbeats can show.
The options below were weighed by argument. Only the chosen ones were built.

## What a hang is

| Option | Outcome |
|---|---|
| What `--progress-warning` calls idle | A rank that polls is never idle there, and polling hangs are common |
| No processor time | A rank that spins uses all of it |
| **No rank begins an MPI operation** | Chosen. [The count](fallback-checkpoints.md) was there already. A long computation looks the same, so the timeout is off unless the user gives one |

Memory holds one version, and a rollback to a checkpoint of the hang cures nothing. With a timeout the user has promised that a sound job soon begins another operation. So a periodic checkpoint
waits for one after it has fallen due. It can then catch only a hang that begins between two of its tries. Such a job runs out of rollbacks and ends, and `tocsin rewind` is the way back.

## Which host is slow

| Option | Outcome |
|---|---|
| Sample whom each rank is blocked on | That record begins after 500 ms, and most steps are shorter |
| Run a benchmark on each host | It takes a core from the ranks, and misses what it does not measure |
| **The time that each rank waits in MPI** | Chosen. The wait loop reads the clock anyway. A host counts by its busiest rank, since one slow rank holds up all |

A slow host and uneven work look the same until the ranks have been moved. So `--replace-slow` moves them once, and gives up on them if the job still waits for them. That costs a spare, which is why it is off.

Only `tocsin status` used to name a slow host, and only one that cost a third of the job's speed. The threshold is now a sixth, and the host says so itself.
It compares itself with its overlay neighbours, which report only while they wait. A collector would have had a message from every node every 10 s, even in a job that runs evenly. The checkpoints' votes carry the same figures, but may be many minutes apart.

**Cost.** One addition in each round of a wait, one reading of the clock after a wait that slept, and a timer every 2 s in each agent.
