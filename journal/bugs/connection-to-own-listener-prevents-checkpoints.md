# A connection within one process prevented checkpoints

**Showed.** A rank that had connected to its own Unix listener was never saved. The reproducer is `connection-to-own-listener-prevents-checkpoints`.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** By reading, only a connection between two processes is saved.

**Fix.** A connection is restored through a listener that lasts only for that, so it has to come before the saved listener. A lone process now makes its connections first. In a family the listener may be a relative's, so the family's restorer makes them, as it does those between two processes.

**Test.** `test_a_process_may_be_connected_to_its_own_listener` in `tests/jobs/protected_processes/test_protect_listeners.py`.
