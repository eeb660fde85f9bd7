# Spares made a healthy node look faulty

**Showed.** With two working nodes and two spares, kills in strict turn got one node excluded.

**Found by.** The review of b32fbab.

**Cause.** The mean of the deaths elsewhere was taken over all other nodes, though nothing can die on an idle spare.

**Fix.** It is taken over the working nodes, or by the share of the ranks that this node runs, whichever expects more deaths here.

**Test.** `test_kills_that_fall_evenly_on_the_ranks_exclude_no_node_beside_spares` in `tests/jobs/faults/test_crash_loops.py`.

**Cost.** A faulty node beside spares takes a few more deaths to find, if ranks die elsewhere too.

Reproducers: even-kills-exclude-healthy-node
