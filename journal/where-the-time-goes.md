# Where the time goes

## The question

At the target's 300 nodes of 128 ranks, 60% full: how far are a checkpoint, a rank's kill and a node's loss from what the hardware allows, and is the gap in work, in waiting, or in a few slow machines?
One machine cannot say, since it has no tail and no ports.

## With packed images: dab735da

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
