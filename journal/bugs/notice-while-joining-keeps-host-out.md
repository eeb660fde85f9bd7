# A host that got notice while it asked for its seat was never readmitted

**Showed.** The pool shrank for good, with no message.

**Found by.** A model, testing as a user would.

**Cause.** Such a node dies with 143, which the launcher took for a drain.

**Fix.** A drain has a cause of its own in the node's last report, and the proxy reports the notice, whatever becomes of the node.

**Cost.** None.

**Test.** `test_a_host_that_has_notice_while_it_asks_for_a_seat_is_readmitted_after_its_restart`, in `tests/jobs/launching/test_protect_spot_pool.py`.
