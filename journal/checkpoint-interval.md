# How often `auto` takes a checkpoint

**Problem.** With a fault every 30 s, 32 busy ranks reached a goodput of 53% under `auto` in release 0.2.0, and 81% with a fixed interval of 5 s. With no faults, `auto` took 3.4% of the time where it aimed at 1.5%.

## The cost

| Option | Outcome |
|---|---|
| The pause, and the store's processor time divided among the ranks | What 0.2.0 did. The store delays one rank at a time and all wait for it, so this was less than half of the truth |
| The pause, and all of that processor time | Too much on a host with idle cores. It is kept for programs that begin fewer than 50 operations while the store works |
| **The pause, and the drop in the program's rate of MPI operations until the confirmation** | Chosen. It needs no model of cores, memory or network |

The least of the last three costs was right for a pause, to which noise only adds. A rate errs both ways, so it is now the median.
The rate before the first checkpoint is that of the program's start-up: on real machines the first cost came out as 5.6 s and the third as 41 s. So each cost is revised by the rate that follows it.

## A young job

The first checkpoints allocate their buffers, and dividing that cost by 1.5% left a young job unprotected for a minute.

| Rule | Outcome |
|---|---|
| Until three costs are known, the interval is at most the job's age | Ranks of 2,400 MiB spent their first six minutes on three checkpoints in a row. With a cost of 0.45 s, a run of 200 s would spend 1.8% |
| **The same, but at most 5%, with the store idle for half of the time. Later intervals make up for it** | Chosen. After eight checkpoints the total is 1.5%, whatever the cost |

## The interval

After a fault it is Daly's, sqrt(2 C M) - C, with M [from the latest faults](#the-first-fault-bursts-and-resumes). M grows while none comes, until the rule of 1.5% takes over again.
Goodput in a simulation of 2,000 faults at random times, with rollbacks that take no time (`tests/agent/protect/checkpoint_interval_test.cpp`):

| C | M | 1.5% alone | The best fixed interval, in hindsight | `auto` |
|---|---|--:|--:|--:|
| 0.2 s | 30 s | 79.0% | 88.6% | 88.7% |
| 2 s | 10 min | 87.9% | 91.9% | 91.8% |
| 2 s | 1 h | 96.6% | 96.7% | 96.7% |

So the interval has nothing more to give. The rest is C: 97% with a fault each hour needs a checkpoint that costs under 1.6 s, and 88% with one every 30 s needs under 0.2 s, less what rollbacks take.

A guess at M before the first fault would save some of the work that this fault loses. It was not built, since every job without faults would pay for it.
The host with the longest interval sets the pace, so hosts pass on their counts of faults in the vote. Otherwise each host that joined would undo what the job had learnt.
That was not enough, since the vote itself waited 10 s for the newcomer. With a loss and a return every 3 s, goodput was 2%. A newcomer now has the shortest interval until it has heard the others.

## The first fault, bursts and resumes

**Problem.** The first fault lost 3 to 6 points of `bench/goodput.py kills`. A run that goes on in many jobs met a first fault in each, and never counted the end of a job without notice as a fault at all.
And M faded by only a fifth at each fault, so after a quiet day it took some 25 faults to follow a burst.

The figures below are from a model that drives the real `CheckpointInterval`. Faults come at random, a rollback takes 2 C, and a job's first three checkpoints cost 3, 2 and 2 times C.
A run has 30 hours of work unless the row says otherwise. Each figure is the goodput in percent, over 30 to 200 runs, with the same faults before and after.

| The run | C | M | Before | Now | The best fixed interval, in hindsight |
|---|--:|---|--:|--:|--:|
| One job | 2 s | 1 min | 71.2 | 71.2 | 71.6 |
| | | 10 min | 91.1 | 91.2 | 91.3 |
| | | 1 h | 96.5 | 96.5 | 96.5 |
| | | 1 day | 98.5 | 98.5 | 99.4 |
| | | 1 week | 98.5 | 98.5 | 99.8 |
| | | No faults | 98.5 | 98.5 | 100 |
| Stopped and resumed each hour | 2 s | 1 min | 70.3 | 70.9 | 71.3 |
| | | 10 min | 88.7 | **90.9** | 91.1 |
| | | 1 h | 95.5 | **96.2** | 96.3 |
| | | 1 day | 98.4 | 98.4 | 99.2 |
| | | 1 week | 98.5 | 98.5 | 99.7 |
| | | No faults | 98.6 | 98.6 | 99.8 |
| … every two hours | 20 s | 10 min | 66.2 | **69.5** | 70.5 |
| | | 1 h | 81.6 | **86.6** | 87.4 |
| | | 1 day | 96.3 | 96.3 | 97.0 |
| | | 1 week | 97.3 | 97.3 | 98.9 |
| | | No faults | 97.5 | 97.5 | 99.2 |
| The whole job is killed, and resumed | 2 s | 10 min | 77.0 | **89.7** | 90.3 |
| | 20 s | 1 h | 68.7 | **85.6** | 86.7 |
| Clustered faults (Weibull, shape 0.5) | 2 s | 10 min | 92.2 | 92.2 | 92.1 |
| Half an hour of work, after ten quiet hours | 2 s | 1 min | 57.0 | **68.4** | |
| Two hours, after the same | 2 s | 10 min | 88.0 | **90.5** | |
| Five minutes | 0.2 s | 30 s | 85.5 | 85.3 | 87.3 |

Each checkpoint's roster has the ages of the last eight faults, so the memory needs no file of its own, and time in the queue does not count. Faults after the last checkpoint on disk are forgotten, but for the job's end.
The model takes every checkpoint to be on disk at once, which flatters the rows of killed jobs.

What each part gains, and what was dropped, in a like model:

| Change | Outcome |
|---|---|
| **Remember faults across resumes** | The gains of the resumed runs above |
| M as the mean of the last eight gaps | 62% in the burst, where the old rule had 57 |
| … of the last four | 65%, but 0.2 points less with a steady fault each minute |
| **… of the last k of eight, times 8 / k, whichever is least** | 69%, and no worse at a steady rate. But it was 0.4 points worse with clustered faults, since it expected a burst to go on |
| **The same, and at least half of the present calm** | Chosen: it gets three quarters of that back. With the whole calm, a steady rate lost 0.3 |
| **Daly's formula takes the least of three costs while one of them is a first, second or third** | Under 0.1 points. No hold is chosen by those costs either. On 32 cores the first three were 1.6, 1.2 and 1.0 times the typical one |
| Before any fault, take M to be twice the job's age | 1.1 to 2.6 points in five minutes with a fault every 30 or 60 s, but such a job without faults loses 2.3% in place of 1.3. Dropped |
| Before any fault, take M from the job's size: a day for 300 nodes | Nothing while C is under M / 2,200, which is 40 s, since 1.5% is then the shorter interval. With C of 60 s it gains 0.8 points at a fault a day, and a job without faults loses 0.3. Dropped |

We had hoped that the size would help with the first fault. It cannot, if a job without faults is to lose no more: until its first fault a job cannot be told from one that will have none,
so every checkpoint that comes sooner for the one is paid for by the other. For the same reason the rule of 1.5% still goes by what the first checkpoints have really cost.

## The time until the confirmation

A fault between the pause and the confirmation loses the whole interval before it. So that time, L, costs L / M of the run, and Daly's formula leaves it out.
On an idle machine with 32 cores, with 32 ranks of 128 MiB on 8 nodes, in one run of each at 2417ea49:

| | Steps lost to a checkpoint | From parking to confirmation |
|---|--:|--:|
| The ranks run beside the store | 0.32 to 0.42 s | 0.71 to 1.08 s |
| They stay parked | 0.33 to 0.39 s | 0.32 to 0.39 s |

With every core busy, the overlap gains nothing, and costs 1.7 points at a fault every 30 s. On a slow network or with idle cores it is the other way round: real machines took 110 s to confirm a checkpoint that cost 41 s.
So `auto` tries a hold once it has seen a fault, ends it where it stops paying, and tries ever more rarely if that was too soon (`agent/protect/hold_policy.hpp`).
A hold that fails wastes less than C. The table's second row forced the hold; the rule that chooses it has not been timed on an idle machine.

## Where goodput goes with a fault every 30 s

`bench/goodput.py kills --seconds 150 --runs 2` on an idle machine with 32 cores, with [shifted huge pages](rollback-speed.md#shifted-huge-pages). The unprotected run took 134 s, and each protected one had five faults. In percent of its time:

| | First run | Second run |
|---|--:|--:|
| Checkpoints: their pauses, and the slowdown until they were confirmed | 5.9 | 5.3 |
| Work done again, at later faults | 5.7 | 6.0 |
| … at the first | 2.5 | 4.3 |
| Detection and rollback | 1.6 | 1.1 |
| Slower steps at other times | 6.7 | 4.7 |
| **Goodput** | **77.5** | **78.7** |

The goal of 88% is missed. A checkpoint cost 0.265 s, and came every 4.1 s. The first two rows are equal, so the interval is at its optimum, and only a cheaper checkpoint can lower their sum of 11.5%.
But that cost is already about a plain copy and a plain send of the state. Even with nothing else lost, 88% needs a cost of under 0.18 s, given rollbacks of 0.4 s.

The slower steps are not explained. They were 1 to 5% in [the runs of 0.4.0](measuring-0.4.md#goodput), and `bench/pool.py` finds a step 0.98 to 1.05 times as long after a kill. No run on small pages was made beside these,
so it is open whether the shifted pages have a share in them.

## Ideas that were worked out and not built

| Idea | Why not |
|---|---|
| Frequent local copies for the deaths of ranks, and rarer parity for those of nodes | At equal rates, the two square roots add up to 16.7% where one gives 17.3% |
| Give the store only the time in which ranks wait | If that is a tenth, C falls to the pause but L grows to 3 s, which takes back most of the gain |
| Learn when faults come, and not only how often | It would fit a benchmark that kills by the clock, and no cluster |
