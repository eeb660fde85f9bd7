# A lasting socket was never refused

**Showed** A job whose ranks had sockets of their own ran to its end with no checkpoint, if several ranks had one, or if its steps were
longer than 2 s.

**Found by.** The review of b32fbab.

**Cause** An obstacle counted as lasting only while the same rank reported first at each try, and had called MPI between every two.

**Fix** Every rank's obstacle is remembered until three tries have not met it. It lasts once the rank is seen to have called MPI with it
twice, 5 s or more apart.

**Test** `ObstacleHistoryTest` in `tests/agent/protect`.

**Cost** Such jobs now end, with the message that the documents promise.

Reproducers: sockets-in-many-ranks-never-refused, socket-between-long-steps-never-refused
