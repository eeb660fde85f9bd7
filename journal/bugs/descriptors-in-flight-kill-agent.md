# The order to park failed for descriptors in flight

**Showed** With no fault, an ordinary user's job of 128 ranks ended, if half of them began an exchange while the rest still computed.

**Found by.** The review of b32fbab.

**Cause** New links wait in the channels of ranks that compute, and use up the user's allowance of descriptors in flight. The order to park
carried one more, and the agent took `ETOOMANYREFS` for fatal.

**Fix** The order to park carries no descriptor. Parking makes each rank read its channel, and the file for the image comes with the order
to save. If other jobs still hold the allowance, a checkpoint is put off, and a restore tries again; both say so after 10 s.

**Test** `test_links_that_wait_for_computing_ranks_do_not_prevent_a_checkpoint` in `tests/jobs/protected_processes/test_protect_parking.py`.

**Cost** None. The messages between an agent and its ranks change.

Reproducers: descriptors-in-flight-kill-agent
