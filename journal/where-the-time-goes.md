# Where the time goes

## An old job with files, on one machine: afec3477

The table further down is of a young job with no files, no folder and no resume. This one has a file for each rank in each of 360 outputs, a `--checkpoint-dir` and room for one copy, and it has been rolled back and resumed.
`bench/machines.py --outputs 360` ran it, and all its sums and files were the same as without protection.

**All nodes share four cores of a busy machine**, and each size ran once. So a time is the sum of all nodes' work over four, and only the ratios and the memory carry over to real nodes.
The floor of a start or an output is the unprotected run's. That of a checkpoint is a copy and a send of the state. That of a restore is a copy, and the start of an unprotected job with no memory.

`--nodes 8 --ranks 64 --mib 32`. The nodes' times run until each had done its own last phase, and for outputs they are the ranks'. Shares are percent of the cores.

| | Took, s | Floor | Ratio | Half done | 90% | The last | Busy | Of that, agents | Tracers | Disk wait | Largest agent, MiB | Tracer |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| The start | 1.34 | 0.72 | 1.9 | 0.51 | 0.51 | 0.51 | 95 | 5 | 21 | 2 | 3 | 2 |
| The first 360 outputs | 15.7 | 0.71 | **22** | 15.6 | 15.7 | 15.7 | 83 | 1 | 58 | 12 | 3 | 11 |
| An output | 0.082 | 0.0025 | **33** | 0.074 | 0.080 | 0.082 | 64 | 2 | 30 | 30 | 49 | 52 |
| The first checkpoint | 2.81 | 0.23 | 12 | 2.07 | 2.11 | 2.11 | 94 | 52 | 25 | 3 | 21 | 14 |
| A checkpoint before any restore | 1.74 | 0.23 | 7.5 | 1.34 | 1.35 | 1.35 | 95 | 69 | 9 | 0 | 22 | 14 |
| A checkpoint after one | 2.85 | 0.23 | **12** | 2.55 | 2.56 | 2.56 | 96 | 30 | 37 | 1 | 51 | 52 |
| A rank's kill | 1.28 | 0.34 | 3.7 | 1.27 | 1.27 | 1.28 | 99 | 7 | 16 | 0 | 51 | 52 |
| A node's loss | 1.31 | 0.36 | 3.6 | 1.26 | 1.28 | 1.30 | 96 | 24 | 15 | 0 | 50 | 52 |
| The resume | 5.67 | 0.34 | **17** | 5.45 | 5.46 | 5.46 | 94 | 22 | 57 | 1 | 49 | 57 |

With one copy the ranks pause until the checkpoint is confirmed, so each checkpoint has one row. The same ranks and files on more nodes, `--nodes 64 --ranks 64 --mib 8`, where the images went to the folder:

| | Took, s | Floor | Ratio | Half done | 90% | The last | Busy | Of that, agents | Tracers | Disk wait | Largest agent, MiB | Tracer |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| The start | 2.17 | 0.65 | 3.3 | 1.42 | 1.55 | 1.57 | 95 | 15 | 43 | 2 | 4 | 2 |
| An output | 0.105 | 0.0027 | **38** | 0.044 | 0.073 | 0.105 | 93 | 10 | 25 | 0 | 60 | 54 |
| A checkpoint's pause | 0.82 | 0.007 | 119 | 0.77 | 0.81 | 0.82 | 96 | 16 | 29 | 4 | 60 | 54 |
| Until it is confirmed | 1.08 | 0.050 | 22 | 1.04 | 1.05 | 1.05 | 92 | 23 | 21 | 5 | 60 | 54 |
| A rank's kill | 1.46 | 0.40 | 3.6 | 1.45 | 1.46 | 1.46 | 95 | 25 | 25 | 0 | 60 | 54 |
| A node's loss | 1.12 | 0.40 | 2.8 | 1.09 | 1.11 | 1.12 | 93 | 23 | 24 | 0 | 60 | 54 |
| The resume | 32.7 | 0.40 | **81** | 30.4 | 32.5 | 32.6 | 99 | 14 | 48 | 0 | 59 | 55 |

### What that says

- **The cores are busy throughout, and there is no tail**, since the nodes share them. Each gap is work to be removed, and mostly the tracers'.
- **The resume grows with the job.** Every node takes in the outputs of all, so a node with 360 files of its own needs as much memory as one with 2,880. It keeps that memory afterwards.
- **An output of small files costs 20 to 40 times its floor.** The tracers compute for 1.6 ms for each new file, and the ranks also wait for the disk.
- **A restore makes each later checkpoint dearer.** Saving took 0.4 s before, and 1.8 s after, with the tracers on over half of the cores.
- With no restore, half of a checkpoint is the parity (0.87 s), and a fifth the copy that follows the confirmation.
- A rollback is the nearest to its floor. Half of a kill is the loading of the images.

### After the first changes: 71d9c420

The run of 8 nodes again, once, on the same busy machine. This time `/tmp` held 28,000 files of another program's, which each node surveyed at the start and at each checkpoint. So those rows and the tracers' memory are worse than they would have been.

| Over the floor | afec3477 | 71d9c420 | Took, s | Busy, % | Of that, agents | Tracers | Largest agent, MiB | Tracer |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The start | 1.9 | 1.6 | 1.27 | 89 | 2 | 39 | 3 | 27 |
| The first 360 outputs | 22 | 13 | 9.84 | 76 | 1 | 52 | 3 | 30 |
| An output | 33 | 17 | 0.057 | 91 | 0 | 21 | 39 | 47 |
| A checkpoint before any restore | 7.5 | 9.0 | 2.28 | 87 | 53 | 23 | 39 | 51 |
| A checkpoint after one | 12 | 6.4 | 1.61 | 96 | 42 | 39 | 41 | 56 |
| A rank's kill | 3.7 | 3.3 | 0.97 | 96 | 10 | 32 | 35 | 56 |
| A node's loss | 3.6 | 4.4 | 1.35 | 96 | 28 | 20 | 36 | 56 |
| The resume | 17 | 10 | 2.91 | 92 | 31 | 31 | 19 | 35 |

The row of one output now leaves out those that a checkpoint has held up, which the first column did not.

## An old job on separate machines: 7a6aae75

**The question.** Do that job's start, checkpoint, rollback and resume stay flat from 30 x 128 to 300 x 128 ranks? On one machine the nodes share their cores, so everything grows with them, and 38,400 ranks do not fit.

`bench/machines.py --outputs 360 --mib 4`, with 128 ranks on each of 30 and of 300 virtual machines and one spare. The larger job had 14 million outputs. Each ran once, and every machine's files and all sums were the same as without protection.
A machine has 4 cores and 16 GiB, and a disk and folder of its own. So **no file server took part, and no node was lost**: a host that shares no folder takes its outputs with it. 2543c105 did not run, since its resume needs 5 KiB on each host for every output.
A checkpoint's floor is a copy, and a send at 77 MB/s. That is the rate of these machines' tunnels in the run below, and was not timed again. The busiest phase here sent 126.

| | Machines | Took, s | Floor | Ratio | Half done | 90% | The last | Busy, % | Of that, agents | Tracers | Idle | Largest agent, MiB | Tracer |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| The start | 30 | 4.2 | 1.4 | 2.9 | 0.73 | 0.83 | 1.1 | 32 | 1 | 5 | 63 | 6 | 5 |
| | 300 | 6.7 | 1.7 | 3.9 | 0.87 | 0.94 | 1.9 | 22 | 1 | 3 | 75 | 7 | 6 |
| The first 360 outputs | 30 | 115 | 2.2 | 51.8 | 31 | 77 | 115 | 11 | 0 | 6 | 84 | 6 | 151 |
| | 300 | 138 | 8.4 | 16.5 | 32 | 39 | 138 | 10 | 0 | 5 | 88 | 7 | 152 |
| An output | 30 | 0.38 | 0.02 | 22.3 | 0.13 | 0.20 | 0.38 | 18 | 1 | 6 | 76 | 71 | 46 |
| | 300 | 0.51 | 0.10 | 5.0 | 0.13 | 0.18 | 0.51 | 13 | 0 | 4 | 83 | 72 | 65 |
| The first checkpoint | 30 | 18.2 | 6.1 | 3.0 | 13.4 | 14.8 | 14.8 | 22 | 5 | 6 | 76 | 51 | 174 |
| | 300 | 33 | 6.2 | 5.2 | 16.7 | 21 | 28 | 13 | 3 | 3 | 86 | 62 | 175 |
| A checkpoint before any restore | 30 | 7.3 | 6.1 | 1.2 | 5.7 | 6.5 | 7.1 | 26 | 6 | 4 | 69 | 75 | 163 |
| | 300 | 14.8 | 6.2 | 2.4 | 7.1 | 9.1 | 13.4 | 14 | 4 | 2 | 83 | 81 | 180 |
| A checkpoint after one | 30 | 7.2 | 6.1 | 1.2 | 5.0 | 5.5 | 6.9 | 26 | 7 | 3 | 70 | 83 | 65 |
| | 300 | 17.3 | 6.2 | 2.8 | 6.9 | 9.8 | 15.7 | 13 | 4 | 1 | 84 | 88 | 67 |
| A rank's first kill | 30 | 9.7 | 1.4 | 7.0 | 7.6 | 8.2 | 9.7 | 17 | 1 | 9 | 82 | 63 | 168 |
| | 300 | 21 | 1.8 | 11.4 | 18.8 | 19.2 | 20 | 9 | 1 | 4 | 90 | 73 | 168 |
| A rank's kill | 30 | 5.5 | 1.4 | 3.9 | 4.6 | 5.0 | 5.5 | 25 | 1 | 11 | 74 | 71 | 67 |
| | 300 | 7.7 | 1.8 | 4.3 | 6.1 | 6.5 | 7.6 | 19 | 1 | 9 | 81 | 73 | 68 |
| The resume | 30 | 11.8 | 1.4 | 8.4 | 9.8 | 10.7 | 11.5 | 28 | 3 | 11 | 69 | 38 | 62 |
| | 300 | 14.8 | 1.8 | 8.2 | 12.6 | 13.2 | 14.5 | 25 | 3 | 10 | 72 | 40 | 64 |

The phases of a later checkpoint and of a later kill, in seconds from the end of the phase before:

| Phase | Half of 30 | The last | Half of 300 | 90% | The last | Tracers, % of four cores | Why the last of 300 was last |
|---|--:|--:|--:|--:|--:|--:|---|
| Parked | 0.07 | 0.11 | 0.09 | 0.12 | 0.38 | 4 | A slower machine: 66% stolen |
| Saved | 0.99 | 1.38 | 0.98 | 1.21 | 2.15 | 15 | The same: 32% stolen |
| Parity computed | 3.36 | 5.30 | 4.04 | 6.91 | 12.9 | 0 | The same: 61% stolen |
| Old ranks gone | 0.10 | 0.25 | 0.18 | 0.20 | 0.49 | 3 | The same: 58% stolen |
| Restorers started | 0.90 | 1.30 | 0.98 | 1.20 | 2.42 | 10 | Not known. Its cores were no busier than the others' |
| Files undone | 0.97 | 1.37 | 0.88 | 1.07 | 1.59 | 19 | Its tracer had a whole core's work |
| Restored | 1.66 | 2.59 | 1.61 | 1.96 | 3.13 | 18 | A slower machine: 24% stolen |

- **The median machine is flat, and so is every host's memory. The job is not.** With ten times the machines a resume takes 1.3 times as long, a kill 1.4 times, the start 1.6 and a checkpoint 2.4. Each barrier waits for the slowest, and of 300 the slowest has lost over half of its cores to other tenants.
- **A node's one tracer is the limit of a rollback and of a save.** It is busy for three quarters of a core while the other cores idle. At the target each rank has a core, and those 3 to 4 s would remain.
- **Files are made at 0.7 ms each on the median machine**, and at 3 ms on the slowest, with the cores 88% idle: each turn waits for the tracer and for a sync.
- The tracer's 170 MiB are for 46,000 files that were made between two checkpoints. A resumed job needs 65.
- A job's first kill has a long tail in starting the restorers, of 4 s and of 15. It was not taken apart.
- The median agent sent 0.35 MB of control traffic in the smaller resumed job, and 2.6 MB in the larger, which lasted twice as long. [Some of that still grows](growth-with-the-job.md#what-still-grows).

## A young job on 300 machines

At the target's 300 nodes of 128 ranks, 60% full: how far are a checkpoint, a rank's kill and a node's loss from what the hardware allows, and is the gap in work, in waiting, or in a few slow machines?
One machine cannot say, since it has no tail and no ports.

### With packed images: dab735da

38,400 ranks of `ocean --numbers` on 300 virtual machines and two spares, by `bench/machines.py`, and the table by `bench/phases.py`. One run.

**This is the target's count of nodes and ranks, and not its size.** A machine has 6 cores and 24 GiB, which is the most that we could get 302 of. Packets pass through a tunnel on those cores, at 77 MB/s for the median machine,
where the target's port has 22 GB/s. So the ranks have 24 MiB each, and a node 3.5 GB: at 60% full, one checkpoint would have taken longer than the whole run. `--checkpoint-memory 12G` kept it off the disks.
The images packed to 1.93 GB. The faults came before a third checkpoint was confirmed, so no still segment was in use. Every sum that could be compared agreed.

**The limits** were timed on the same machines just before. Six processes copied 3.2 GB in 0.10 s on the median machine, and in 0.21 on the slowest. 512 MiB went to the next machine by plain TCP in 7.0 s, and in 18.3.
All must wait for the slowest, so its times count. A rebuild needs only the spare's port, for which the median counts.

| | Took, s | The limit | How it is counted | Ratio |
|---|--:|--:|---|--:|
| A checkpoint's pause | 1.5, 1.6 | 0.23 | One copy of a node's memory | 6.7 |
| Until it is confirmed | 108, 70 | 66 | One send of its packed images | 1.6, 1.1 |
| A rank's kill | 3.4 | 0.23 | One copy | 15 |
| A node's loss | 26 | 25 | One send of its packed images, and one copy | 1.0 |

A phase begins when the last machine has ended the one before. The shares are of all cores, until 90% of the machines had ended it. "Stolen" is time for which the host ran somebody else. No disk was used.

| Phase | Half done, s | 90% | The last | Computing, % | Of that, the agent | Idle | Stolen | Sending, MB/s | Why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| **Checkpoint 2** | | | 70.4 | | | | | | |
| Parked | 0.04 | 0.07 | 0.19 | 13 | 1 | 83 | 4 | 0 | A slower machine: 52% stolen |
| Saved | 0.47 | 0.63 | 1.37 | 52 | 1 | 45 | 3 | 0 | A slower machine: 87% busy with the same work |
| Parity computed | 19.2 | 38.4 | 68.8 | 29 | 3 | 64 | 7 | 70 | It waited for a machine of its group that had 54% stolen |
| **A rank's kill** | | | 3.4 | | | | | | |
| Old ranks gone | 0.21 | 0.26 | 0.65 | 58 | 4 | 38 | 4 | 7 | A slower machine: 60% stolen |
| Restorers started | 0.58 | 0.66 | 1.73 | 47 | 3 | 51 | 2 | 0 | The same machine |
| Files undone | 0.03 | 0.04 | 0.07 | 31 | 1 | 68 | 2 | 0 | |
| Restored | 0.31 | 0.41 | 0.87 | 47 | 1 | 50 | 3 | 0 | A slower machine: 39% stolen |
| **A node's loss** | | | 26.1 | | | | | | |
| Old ranks gone | 0.35 | 0.42 | 1.18 | 52 | 4 | 44 | 5 | 7 | A slower machine: 66% stolen |
| Restorers started | 0.35 | 0.50 | 22.9 | 71 | 4 | 27 | 2 | 0 | More work: the spare rebuilds the lost images. It was 82% idle, waiting for its port |
| Files undone | 0.04 | 0.05 | 0.08 | 43 | 10 | 49 | 7 | 62 | |
| Restored | 0.36 | 0.52 | 1.92 | 54 | 3 | 39 | 7 | 78 | More work: only the spare had yet to load its images |

### What that says

- **Whatever moves bytes is at the limit of these ports.** Only fewer bytes help: packing took 45% off, and a still segment takes 30% of the rest. The agents computed for 6 s of the 70.
- **The tail is slow machines.** Half of the confirmation's time comes after 90% are done. A group's time follows the stolen time of its worst member, with a correlation of 0.83 and 0.94 in the two checkpoints.
  That machine's own images must cross its own port, so moving parity off it would not help. Replacing it would (`--replace-slow`).
- **Each barrier pays the tail again.** The median machine needs 1.1 s for a rollback's four phases, and the job 3.4.
- **The pause and a rank's kill are far from a copy**, because 21 ranks share a core and have only 27 MB each. Saving one takes 22 ms of a core, and killing and restoring it 50. About 10 of each are for its bytes.
  At the target a rank has its own core and 2.4 GB, so the rest does not count there.
- A spare loads its images only once it has all of them, which adds 1.5 s to a node's loss.
- The first checkpoint's buffers took 20 s to allocate, beside the running program. These machines had never touched that memory.
