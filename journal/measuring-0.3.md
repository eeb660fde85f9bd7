# Measuring version 0.3.0

The figures are in `docs/performance.md` as of be0af972. They came from three virtual machines with 32 cores of an AMD EPYC, one for each commit.
There was time for one run of most cases, where we had planned three in turn with 0.2.0.

## Many ranks: 81ee3e9a and 19639311

The model was a forerunner of `bench/ocean.c`, with a step every 0.5 s and a renamed file a rank at every fourth. Its driver is not in the repository.

We sized the largest jobs by the tasks of an idle one, about 4.2 a rank. That was wrong: a checkpoint adds over 2,000 for a while, and two jobs reached `pid_max`.

We first put the slow second checkpoint down to memory that the virtual machine had never touched. On used memory, 512 nodes still took 8.1 s, against 0.55 s for 128.
All nodes write to one disk, which may be the cause. It was not profiled.

## Goodput: 19639311 and 4f31ab14

`bench/goodput.py`, with `--seconds 140` and one unprotected run for both `quiet` and `kills`, and with 125 for `returns`.

| Percent of the run | `quiet` | `kills`, 6 faults | `returns`, 2 faults |
|---|--:|--:|--:|
| Goodput | 100.5 | 68.5 | 93.9 |
| Pauses | 0.4 | 5.5 | 1.8 |
| Slowdown until confirmed | 0.9 | 1.2 | 1.2 |
| Detection and rollback | | 1.5 | 1.7 |
| Work done again | | 11.0 | 13.9 |
| Slowdown at other times | -1.8 | 12.4 | -12.4 |

[We had put the last line down to drift](goodput.md). But for `kills` it has the same sign yet again, and the two runs that followed on that machine differed by under 2%. So the question is open.

## A window's first steps: 19639311

A step of two fences, a put and an allreduce, with 32 ranks on one node. Rank 0's figures, from `getrusage`:

| Steps | 1-4 | 5-12 | 13-28 | 29-60 | 61-124 |
|---|--:|--:|--:|--:|--:|
| Microseconds a step | 22 | 246 | 263 | 90 | 5 |
| Page faults | 1 | 7 | 16 | 11 | 0 |
| Sleeps | 0 | 2 | 12 | 5 | 0 |

A second window did the same. So the sweep's worst case ends when the page faults do. They are probably first touches of the new communicator's [node memory](node-memory.md).
Touching it in advance, or reusing it, has not been tried.

## What gave no figure: 4f31ab14

The hypervisor withheld 4 to 12% of the processors' time from the third machine, and our time limits were made for a quiet one.

| Run | Outcome |
|---|---|
| `recovery.py crash --crashes 5 --mebibytes 1 --no-disk` | Stopped after 12 s, three times, and so was 0.2.0 |
| `sweep.py 32 --nodes N --runs 1` | Stopped after 55 s on 1 and 4 nodes, where the peers' jobs ran out of time too. On 8, a mean of 6.2 |
| `checkpoints.py --set busy=1 --set uneven=1`, with 512 MiB as 8 x 4 and 2 x 16, and 2 GiB as 8 x 1 | Stopped after 60, 50 and 70 s. Each job had reported a long wait |
| `protect.py --ranks 32 --nodes 8 --mib 512 --kills 3 --runs 0` | Stopped after 40 s |
| `watching.py --workload model --repeats 2000 --rounds 3` | Stopped after 40 s |
| A second `goodput.py kills` | Stopped after about 40 s, when our time on the machine ended |
| `fabric/compare.py` | The bare provider's program died of SIGSEGV as it started. The cause is not known |
