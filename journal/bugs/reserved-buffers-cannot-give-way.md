# Ranks were killed for the empty buffers of a checkpoint that waited for a vote

**Showed.** In a cgroup of 1000 MiB, a rank grew from 120 to 880 MiB while a checkpoint waited for a paused spare. It was killed for memory, and the brake was never applied.

**Found by.** An attack on the brake (model-run).

**Cause.** Buffers are reserved before the vote, while the ranks run, since fresh pages are slow. They were lent for writing from then on, and the pool never touches such a buffer.

**The rule.** A loan is tentative until the node's ranks have parked. The agent then confirms it, or the pool has cancelled it and truncated the file. The pool's lock decides which came first.
After a cancellation the agent plans and reserves again, as it does for ranks that have grown.

The pool cancels only once half of what was spare at the reservation has gone. Otherwise a node that is merely full would lose each reservation at once, and allocate it again within the pause.

**Considered.** To ask the agent for the buffers would make the brake depend on its main thread. To move them would write bytes that nobody needs, and change a descriptor that the agent already has.

**Test.** `test_ranks_can_grow_into_the_buffers_of_a_checkpoint_that_waits_for_a_vote`, and `ItTakesBackATentativeLoanUnlessThatIsConfirmed`.

**Cost.** None in the pause, unless the ranks have grown.

Reproducers: reserved-buffers-cannot-give-way
