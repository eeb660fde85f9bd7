# The log could show a node leaving before its checkpoint was confirmed

**Showed.** `test_nodes_that_get_no_checkpoint_do_not_lose_patience_together` failed once with sanitized agents on a busy machine.
A node's departure was logged 5 ms before the confirmation that had allowed it.

**Found by.** A test that failed on a busy machine.

**Cause.** The root sent a decision to the other nodes, and only then logged it.

**Fix.** It logs first.

**Test.** `NoNodeHearsOfAConfirmationBeforeItIsLogged` in `tests/store/server_test.cpp`, which holds the root up there.

**Cost.** None.

Reproducers: none
