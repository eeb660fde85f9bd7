# A drain by name took only the first node of that name

**Showed** A host file named each machine four times. `tocsin drain NAME` succeeded with three nodes still on that machine, and taking it down lost the checkpoint.

**Found by.** A tester of the operator's tools.

**Cause** The command took the first node that had the name.

**Fix** It drains every node of that name, one after another, and fails at the first that is refused. A name that all nodes have is refused at once.

**Test** `test_a_host_that_was_named_twice_is_drained_of_both_its_nodes` in `tests/jobs/protected_jobs/test_protect_planned.py`.

**Cost** A checkpoint and a move for each of those nodes. Some ranks move more than once.

Reproducers: drain-by-name-leaves-hosts-other-nodes
