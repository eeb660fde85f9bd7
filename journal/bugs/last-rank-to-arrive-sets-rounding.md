# A short allreduce rounded as whichever rank arrived last

**Showed.** With one rank that flushes tiny numbers to zero, the same sum was 4e-39 or 0.

**Found by** a model, testing as a user would.

**Cause.** On a node with more ranks than cores, the last to arrive combines for all, and did so in its own modes.

**Fix.** It uses those of the node's first rank, which would combine if messages were used.

**Test.** `test_no_bit_depends_on_which_rank_arrives_last`.

**Cost.** One store at that rank. If ranks have unlike modes, the bits can still differ between hosts with enough cores and hosts without.
