# Resets used up descriptors

**Showed.** A rank with a link to each of 175 others, under `ulimit -n 256`, died after one reset of its node's connections. And while a rank computed,
its agent held 12 more sockets after each reset.

**Found by.** The review of b32fbab.

**Cause.** A rank took all new connections before it closed any old one. The agent queued every new connection for a rank that was not reading.

**Fix.** A new connection closes the one that it replaces, at once. Redials have numbers of their own, and the agents put them off while the rank's channel is full.

**Test.** `test_resending.py`: a rank with three descriptors to spare, and a stopped one.

**Cost.** What had arrived unread on a replaced connection is sent again.

Reproducers: reset-exhausts-rank-descriptors, resets-pile-up-descriptors
