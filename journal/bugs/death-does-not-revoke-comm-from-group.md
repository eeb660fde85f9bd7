# Under `recovery.h`, a death did not revoke a communicator that was made from a group

**Showed.** After one kill, a rank waited for ever in a pair from `MPI_Comm_create_from_group`, while its partner was in `tocsin_recover`.

**Found by.** The second outside check of 3982b716, on the clients (model-run).

**Cause.** A revoke follows the tree of parents. Such a communicator had none, and an intercommunicator had only its local one, which may be `MPI_COMM_SELF`.

**Fix.** The communicator of `recovery.h` stands in as the parent of whatever two or more of its members make from a group. Its revoke also ends a creation that is under way, whose messages are told from later ones by that parent's id. An intercommunicator whose local parent hands no revoke down follows the leaders' communicator.

**Test.** `test_a_death_frees_ranks_in_communicators_that_name_no_parent` in `tests/jobs/checkpoints/test_recovery_loop.py`.

**Cost.** None.

Reproducers: death-does-not-revoke-comm-from-group
