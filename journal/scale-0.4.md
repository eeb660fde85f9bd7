# Version 0.4 on separate machines

## The questions

One machine has left two open.

1. Does the pool keep its ratios on nodes that are really 60% full, with no disk for it and a real network? On one machine the nodes share their memory, and the loopback is the only port.
   Twenty machines are the fewest that make a whole parity group of one copy.
2. Do a checkpoint's fixed cost and a crash's time stay flat up to 300 machines, and when 14 go at once? On one machine 300 nodes share 32 cores, so everything grows with them.
