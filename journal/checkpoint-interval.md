# How often `auto` takes a checkpoint

**Problem.** With a fault every 30 s, 32 busy ranks reached a goodput of 53% under `auto` in release 0.2.0, and 81% with a fixed interval of 5 s. With no faults, `auto` took 3.4% of the time where it aimed at 1.5%.

## The cost

| Option | Outcome |
|---|---|
| The pause, and the store's processor time divided among the ranks | What 0.2.0 did. The store delays one rank at a time and all wait for it, so this was less than half of the truth |
| The pause, and all of that processor time | Too much on a host with idle cores. It is kept for programs that begin fewer than 50 operations while the store works |
| **The pause, and the drop in the program's rate of MPI operations until the confirmation** | Chosen. It needs no model of cores, memory or network |

The least of the last three costs was right for a pause, to which noise only adds. A rate errs both ways, so it is now the median.
The first checkpoints allocate their buffers. Dividing that cost by 1.5% left a young job unprotected for a minute, so until three are measured the interval is at most the job's age.

## The interval

After a fault it is Daly's, sqrt(2 C M) - C, with M from the last four faults or so. M grows while none comes, until the rule of 1.5% takes over again.
Goodput in a simulation of 2,000 faults at random times, with rollbacks that take no time (`tests/agent/protect/checkpoint_interval_test.cpp`):

| C | M | 1.5% alone | The best fixed interval, in hindsight | `auto` |
|---|---|--:|--:|--:|
| 0.2 s | 30 s | 79.0% | 88.6% | 88.7% |
| 2 s | 10 min | 87.9% | 91.9% | 91.8% |
| 2 s | 1 h | 96.6% | 96.7% | 96.7% |

So the policy has nothing more to give. The rest is C: 97% with a fault each hour needs a checkpoint that costs under 1.6 s, and 88% with one every 30 s needs under 0.2 s, less what rollbacks take.

A guess at M before the first fault would save some of the work that this fault loses. It was not built, since every job without faults would pay for it.
The host with the longest interval sets the pace, so hosts pass on their counts of faults in the vote. Otherwise each host that joined would undo what the job had learnt.
