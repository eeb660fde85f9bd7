# Version 0.3 on separate machines

Protected jobs of 38,400 ranks on 300 machines, of 4,096 ranks on 500, and on machines that were 60% full all came through their faults with the right sums.
**Every goal for speed at those sizes is missed.** The full target, 300 nodes of 128 cores that are 60% full, has not been run.

| Goal | Result | |
|---|---|---|
| A fault costs a third of what it costs 0.2.0 | [It stops the job for about as long](#protected-jobs). Checkpoints are confirmed sooner | Missed |
| From a crash to the last survivor in 2 floors | [4.2 floors](#a-crash-against-the-floor) on 500 machines; 0.2.0 takes 3.4 | Missed |
| … and to the first allreduce after a shrink in 6 | 13 floors; 0.2.0 takes 12 | Missed |
| Goodput of 97% with a node lost each hour, and 90% with one every 10 minutes | [Estimated](#goodput-at-the-target-estimated) at 82% and 50% | Missed |

The machines are shared virtual machines with 4 GiB for each core, a round trip of 2 ms and an MTU of 60,000. Their packets pass through a tunnel that uses their own cores.
Processors differ by up to a factor of two, and speeds vary between runs, so compare only within a table. All jobs used TCP, and wrote no files.
Unless marked, 0.3.0 is ab79adde and 0.2.0 is ccb1789d, and they ran in turn on the same machines. [The logs](../docs/data/machines/ab79adde) have each job's command and samples.

## Protected jobs

[`bench/machines.py`](../bench/machines.py) runs [a model](../bench/ocean.c) that swaps uneven halos, rewrites 70% of its memory, and ends each step with a sum that depends on all steps before.
Each sum was compared with that of an unprotected run, and with the same step in all other runs. None differed.
On 300 machines the unprotected run ended at step 182 of 257, so later steps were compared only between protected runs, and the last 26 with nothing. On 500, 0.2.0's last step was not compared.

Times are in seconds. A fault's time is from the last step before it to the first step after, so it includes detection. The work since the last confirmed checkpoint is lost as well.

### 38,400 ranks on 300 machines

Each machine has one core and 128 ranks of 1 MiB, whose images total 0.4 GiB. There are two more machines as spares, and no other flag. Each release ran twice, for 310 s.

| | 0.2.0 | 0.3.0 |
|---|--:|--:|
| To the first step (4.5 unprotected) | 6.3, 5.7 | 7.7, 6.1 |
| A checkpoint's pause | 3.4, 3.7 | 2.9, 1.8, 3.1 |
| … once a fault has made `auto` [keep the ranks parked](../docs/protect.md#how-often) | | 10, 14, 15 |
| Until it is confirmed | 64, 48 | 14 to 22, for 6 |
| A rank is killed | 10.0, 8.4 | 8.0 |
| A node is killed | 14.9, 13.8 | 19.6, 13.0 |

In the second run of 0.3.0 a machine also vanished by itself, and the rank's kill fell within that rollback. The two together took 24 s. No healthy node was evicted.

### Machines that are 60% full

Seven machines have four cores, 16 GiB and 24 GB of free disk. Six run four ranks of 2,400 MiB, and one is a spare. Each release ran once.
A plain TCP send of each machine's state to the next would take 91 s, from one timing of a quarter of it. So the network sets these times.

| | 0.2.0 | 0.3.0 |
|---|--:|--:|
| A checkpoint's pause | 4.6 | 90, 87 |
| The time that the program lost to it | 109 | The pause |
| Until it is confirmed | 254 | Within the pause |
| A rank is killed | 6.8 | 6.3 |
| A machine is destroyed | 73 | 91, 58 |

0.3.0 found no room for two versions, so it kept [one copy](../docs/sizing.md#one-copy), for which the ranks stay parked. Both destroyed machines were replaced by new ones, which [joined the job](../docs/joining.md), and the first of them took the ranks of the second loss.
0.2.0 cannot take a replacement in.

### 4,096 ranks on 500 machines

Ranks have 32 MiB, four machines are spares, and a checkpoint is due every 12 s. 493 machines have one core, and the last seven have four. Each release ran once, for 200 s.

| | 0.2.0 | 0.3.0 |
|---|--:|--:|
| To the first step | 2.1 | 2.7 |
| Checkpoints confirmed | 4 | 10 |
| A checkpoint's pause | 0.7 to 1.3 | 0.4 to 5.4; median 1.4 |
| Until it is confirmed | 16 to 19 | 8.4 to 14 |
| A rank is killed | 3.6, 1.5 | 4.9, 4.7 |
| A node is killed | 5.8 | 6.0 |
| A machine is cut off | 9.8 | 10.0 |
| Steps done again after those four faults | 216, 86, 25, 76 | 31, 33, 39, 60 |
| The step reached, at 6.9 a second unprotected | 476 | 426 |

With the work that was done again, a fault cost 12 s on average, against 20 s for 0.2.0. But 0.3.0 took more checkpoints, and got less far.
In both runs 50 machines were also paused for 2.9 s, which caused no eviction or rollback. In the run of 0.2.0 one more machine vanished by itself, which stopped it for 10.5 s.

### LAMMPS

<a id="a-protected-job-and-the-comparison-with-01"></a>This ran once, at dd8a9f8, before 0.2.0, on 66 one-core machines with an MTU of 1,500 ([logs](../docs/data/machines/dd8a9f8)).
LAMMPS, unmodified, ran on 64 of them with a checkpoint every 3 s. Three ranks were killed, an idle spare was destroyed, two machines
were cut off together, and the spare that had taken over from one was destroyed. Its energy, pressure and temperature after 1,200 steps equalled those of a run without faults,
to all 17 digits. The five rollbacks took 0.24 to 0.57 s, and one 3.5 s. An image was 8 MB, and the median pause 52 ms.

## A crash against the floor

4,096 unprotected ranks on the same 500 machines swap 24 KiB of halos and do an allreduce every 50 ms. One is killed, and the rest revoke and shrink ([`faults crash`](../bench/README.md#faults)).
The floor is a bare UDP flood between the same machines, with no load and no ranks to wake. It took 9.4 ms at the median of 150, and 60 at worst.
Each release ran three jobs of 20 crashes, which are too few for a p99.

| Milliseconds from the crash | | Each job's median | Median of all | In floors | Worst |
|---|---|--:|--:|--:|--:|
| The last survivor has its error | 0.2.0 | 33, 32, 32 | 32 | 3.4 | 133 |
| | 0.3.0 | 40, 43, 35 | 39 | 4.2 | 107 |
| The first allreduce after the shrink | 0.2.0 | 114, 107, 111 | 112 | 12 | 227 |
| | 0.3.0 | 117, 130, 124 | 122 | 13 | 348 |

**0.3.0 was slower in all three pairs**, and we have not found why. Every node has one rank out after 18 ms (16 for 0.2.0), so most of the difference is within nodes, where eight ranks share a core with the tunnel.
Half the round trips bound the clocks' error at about 1.5 ms on average.

## Goodput at the target, estimated

**These are not measurements.** Goodput is the time of an unprotected run without faults, over the time that the run took. Let a checkpoint cost the program C and be confirmed after L, and let a node's loss stop the job for R.
With losses at random times, M apart on average, and T of work between checkpoints, it is

    T / (M * exp((L - C + R) / M) * (exp((T + C) / M) - 1))

The table takes the best T, and assumes that:

- Each of 300 nodes has 128 cores and 512 GiB, of which the ranks use 300. That is 2,400 MiB a core, as on the seven machines, where copying it took 5.4 s, loading it 5.6 s, and noticing a destroyed machine 5.7 s. Memory is as fast for each core as it was there.
- The job's size adds 3 s to a checkpoint and 7 s to a rollback. That is their whole time on the 300 machines, where 128 ranks shared a core, so it is probably too much.
- A spare is always ready, the program's files cost nothing to undo, and it runs at full speed between checkpoints and while images are written.

| Where checkpoints go | C, s | L, s | R, s | A loss each hour | Every 10 minutes |
|---|--:|--:|--:|--:|--:|
| **The goal** | | | | **97%** | **90%** |
| The target's nodes have no disks: [to a file server](../docs/sizing.md#straight-to-the-folder), assumed to move 1 TB/s | 38 | 105 | 115 | 82% | 50% |
| The same at 5 TB/s | 14 | 28 | 38 | 90% | 73% |
| One copy, with as much disk and network for each core as the seven machines had | 91 | 91 | 82 | 77% | 48% |
| A bound: one copy in memory, if the network and the job's size cost nothing | 5.4 | 5.4 | 11 | 94% | 86% |

A file server takes 97 TB for each checkpoint, 30 of them while the ranks are parked, and a rollback reads all 97. That path has not been timed on separate machines.
With the last row's R, the goals need a checkpoint that costs 1.3 s and 2.2 s, which is less than a copy of the ranks' memory.

## Limits seen in earlier runs

These ran at ce7e5e3 on 128 one-core machines with 8 ranks each, without `--protect`, and have not been repeated. [The journal](scale.md) explains them, and [`data/machines`](../docs/data/machines) has the logs.

- A crash's time [grows faster with the job than the floor does](machines.png): it was 1.8 floors on 32 machines, and 2.1 on 128.
- With 5 ms of delay each way and 5% of packets lost, every survivor still learnt of a crash, after 28 ms at the median. The first allreduce came only after 345 ms.
- Groups that are revoked by different ranks [share few datagrams](many-groups.md). With four nodes on each machine, 128 rows and columns that 64 ranks revoked cost as much as 20 floods, where the goal is 10.
- One job on 32 machines, at d314766, lost a healthy node because a data link could not be reconnected. We suspect the network, and [cannot show it](scale.md#a-node-that-we-cannot-account-for).

Nothing has run on more than 500 machines. [The simulator](../docs/simulator.md) has run revokes, shrinks and evictions [on 10,000 nodes](../docs/data/machines/simulated.log).
