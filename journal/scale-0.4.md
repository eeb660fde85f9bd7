# Version 0.4 on separate machines

## The questions

One machine has left two open.

1. Does the pool keep its ratios on nodes that are really 60% full, with no disk for it and a real network? On one machine the nodes share their memory, and the loopback is the only port.
   Twenty machines are the fewest that make a whole parity group of one copy.
2. Do a checkpoint's fixed cost and a crash's time stay flat up to 300 machines, and when 14 go at once? On one machine 300 nodes share 32 cores, so everything grows with them.

[The manual](../docs/performance-machines.md) has the tables, and `docs/data/machines/0.4.0` the logs. The first question ran at ed178eac, and the second at 6d2cab41. Later commits fix bugs in files, steps and the store's waits, and were not run at scale.

## Full nodes: the ratios that the network sets hold, and the pause does not

The floors were timed just before, on all 20 machines at once. Four processes copied 4.7 GiB in 0.21 s on the median machine, and in 0.33 on the slowest. 1 GiB went to the next machine in 7.7 s, and in 14 at worst.

| Over a copy and a send of the unpacked state | Goal | e21f217d, 60%, own disk | 60%, own disk | 55%, no disk |
|---|--:|--:|--:|--:|
| Until confirmed | 1.5 | 3.2 | 1.2, 0.80, 0.73 | 0.86, 1.07 |
| A node's loss | 1.5 | 1.3 | 0.62 | 1.1 |
| The pause, in copies | 2.3 | 40 | 46, 20, 12 | Held: 150, 190 |
| A rank's kill, in copies | 2.5 | 29 | 14 | 13 |

- **The question as it was put has the answer no.** At 60% and a packing of 0.55, one copy and the parity of two need 0.68 of the state, and these machines have 0.57 of it spare, since the system and the margin take 6% of so small a node.
  The design counts on a shared folder for the rest, and these machines have none. So we ran 55% with no disk, and 60% with the machine's own.
- With a disk, over a third of one copy would have been on it, so the plan kept two versions and did not hold the ranks. Their pause is then the write to that disk.
- A kill's time includes the first step after it, and these machines fault pages in slowly. We did not take it apart.
- The run at 55% had no unprotected twin. Its first 19 sums agree with those of e21f217d, and the 66 steps that it did again agree with themselves.
- Each run was made once.

## Growth: about twice the time for ten times the machines

Both versions grow alike, and an unprotected crash grows with them, in step with the floor but for a factor of 1.5. Fourteen neighbours in the host list were each in another parity group, so one rollback covered them.
The machines also slowed down while we ran: the same job made 3.8, 3.1 and 2.7 steps a second, and e21f217d, in between, 3.5, 2.9 and 2.3.

- **The start is slower than it was**, by 3 to 8 s at 300 machines, and by 0.5 s at 30. Each node had finished its own preparation after 0.9 s, and the ranks started after 2.5 to 3.4.
  These hosts share no folder, so each floods a summary of its disks to all others, which is new and grows with the square of the job. That is our guess, and we have not tested it.
- At 30 machines the last survivor learnt of a crash later than under e21f217d in all three pairs. At 100 and 300 there is no such difference.
- The floor is 13 ms on 300 machines, where it was 9.4 on 500 for 0.3.0, and e21f217d takes 6 to 8 floods where 0.3.0 took 4.2. So figures from different days cannot be compared.
