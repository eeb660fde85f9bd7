# A skipped step printed its table in another order

**Found by.** A model, testing as a user would.

**Showed.** The next step had read that table, and could never resume.

**Cause.** The replay sorted the nodes' transcripts by their clocks, and the first run had printed lines as they arrived.

**Fix.** The launcher keeps a copy of what it delivers, and a skip prints those bytes. See [the design](../script-of-steps.md).

**Cost.** One more copy of the output in the step's folder.

**Test.** `test_a_skip_prints_the_lines_of_several_nodes_in_the_order_that_they_first_had`.
