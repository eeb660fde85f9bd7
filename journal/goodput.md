# Where the time goes under frequent faults

All figures are from `bench/goodput.py` on an idle virtual machine with 32 cores of an AMD EPYC: 32 ranks of 128 MiB on 8 nodes, on default settings. Each is one run.

| Percent of the run, at 2417ea49 | `kills`, every 30 s | `returns`, every 60 s |
|---|--:|--:|
| **Goodput**, of 115 s unprotected. The goal is 88 | **76.1** | **82.4** |
| Pauses | 1.5 | 0.8 |
| Slowdown until confirmed | 4.6 | 2.7 |
| Detection and rollback | 1.2 | 1.3 |
| Work done again, at the first fault | 5.4 | 12.4 |
| … at later ones | 6.6 | 0.6 |
| Slowdown at other times | 4.5 | -0.2 |

`returns` had only two faults, and the second came just after a checkpoint. `quiet` gave 98.3% in 50 s at 3e01d195, of which checkpoints took 2.3%.

With holds, and with [the early checkpoints made up for](checkpoint-interval.md#a-young-job), one run of each gave the figures below (`--seconds 115`; `kills` at 988d3596, and the others at 2d9a3cf2).
During `quiet`, the hypervisor withheld 2% of the processors' time.

| Percent of the run | `quiet` | `kills` | `returns` |
|---|--:|--:|--:|
| **Goodput**. The goals are 98.5, 88 and 88 | **96.4** | **80.1** | **81.8** |
| Pauses | 0.4 | 4.1 | 1.6 |
| Slowdown until confirmed | 1.2 | 1.8 | 2.0 |
| Detection and rollback | | 1.9 | 1.7 |
| Work done again, at the first fault | | 3.8 | 12.5 |
| … at later ones | | 7.3 | 4.7 |
| Slowdown at other times | 2.0 | 1.0 | -4.3 |

With [packed images](packing.md), in one run of each on separate machines (`--seconds 130` and `145`, six faults in each):

| Percent of the run, in `kills` | 28f0f561 | d5f08cac |
|---|--:|--:|
| **Goodput**. The goal is 88 | **77.5** | **80.4** |
| Pauses | 5.3 | 4.8 |
| Slowdown until confirmed | 1.3 | 1.2 |
| Detection and rollback | 1.9 | 1.8 |
| Work done again, at the first fault | 3.3 | 2.9 |
| … at later ones | 6.3 | 5.1 |
| Slowdown at other times | 4.4 | 3.7 |

The difference is within the error of one run. A checkpoint still cost 0.33 s and a rollback 0.6 s, for which [the floor](#the-floor) is 83%, whatever the interval.

## The slowdown at other times

It was 4 to 8% in five runs of `kills`. We guessed that restored ranks are slower, since they run on huge pages and fresh ones do not, or that the spares take time.
But an unprotected run's own steps drift by 10% within a minute, and were from 21 to 29 ms in different runs.

So five jobs were started together, and run in turn for 0.6 s each, 16 times, by SIGSTOP and SIGCONT. Time of a step, over that of the unprotected job in the same round:

| | Lower quartile | Median | Upper quartile |
|---|--:|--:|--:|
| A second unprotected job | 0.947 | 0.978 | 1.006 |
| Protected, with three spares | 0.980 | 1.006 | 1.024 |
| After a rank's kill | 0.960 | 1.001 | 1.040 |
| After a node's | 0.954 | 1.002 | 1.055 |

None differs by more than two unprotected jobs do. So we put that line down to the machine's drift, though this does not say why it had the same sign five times.
A single run's goodput is uncertain by about five points here, and the other lines are the better guide.

## The floor

In a long run the loss is about sqrt(2 C / M) + (L - C + R) / M. A checkpoint costs C and is confirmed after L, a rollback takes R, and a fault comes every M.

| `kills` | C | L | R | Goodput, by that formula |
|---|--:|--:|--:|--:|
| 3e01d195 | 0.45 s | 1.15 s | 0.65 s | 78% |
| 2417ea49 | 0.36 s | 0.86 s | 0.40 s | 81.5% |
| With [a hold](checkpoint-interval.md#the-time-until-the-confirmation) | 0.36 s | 0.36 s | 0.40 s | 83% |
| What the goal needs | 0.17 s | 0.17 s | 0.40 s | 88% |

For `returns`, where C is 0.43 s, L 1.4 s and R 0.9 s, it gives 85%, and 86.5% if a hold costs nothing there either.
Of C, 0.09 s is the copy of the images, and the rest is the processor time of computing parity and sending it through TCP. Only less of that can close the gap.
Three tenths of this program's bytes never change, and their parity is computed anew each time.

## From a host's death to its eviction

On a loaded machine this took 0.1 to 0.4 s, and about one time in twelve over 1 s. A witness probed the port once when the dead agent's sentinel connection closed, which can be before its listener does.
It now probes again at once. Nine kills in a row then took from 47 to 173 ms, but for one of 1.1 s. That, and one of 1.4 s in another run, have no explanation. On the idle machine two took 59 and 186 ms.
Of that, 40 ms is the proposer's wait for further deaths, and 120 ms more pass if the dead host was the first proposer.
