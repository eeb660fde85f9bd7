# An order was lost with the node that had taken it

**Showed.** `tocsin drain` waited for ever, and the node stayed.

**Found by.** The outside check of 250be545, on hosts (model-run).

**Cause.** A node gave a ticket and died before its announcement had left. The next node answered "not yet" for good.

**Fix.** A node that is shown the ticket of an order of which it has not heard takes that order itself. That holds for checkpoints and stops too.

**Test.** `test_an_order_outlasts_the_node_that_took_it`, in `tests/jobs/protected_runs/test_protect_moves.py`.

**Cost.** None.

Reproducers: drain-hangs-if-the-node-that-took-the-order-dies
