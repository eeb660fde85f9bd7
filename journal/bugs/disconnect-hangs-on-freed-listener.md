# `MPI_Comm_disconnect` hung on a freed receive that nothing matched

**Showed.** A program that ends with 0 on 0.3.0 hung with no message.

**Found by** a check of the fixes from outside (model-run).

**Cause.** Since [an earlier fix](disconnect-returns-before-transfers-end.md), the call waited for every freed request, even once no member would send any more.

**Fix.** If any member has such a request pending, each sends an empty message to each, behind its earlier ones. What is still unmatched after those is cancelled.

**Not taken.** A barrier may overtake a message that is still on its way, whose receive would then be cancelled.

**Test.** `test_disconnect_cancels_only_the_receive_that_nothing_matches` in `tests/jobs/mpi/test_freed_requests.py`.

**Cost.** One more short reduction in each disconnect, and with a pending request a message between each two members.

**Since.** Such a receive still blocked the end of a session, so [another way](finalize-with-session-hangs-on-freed-receive.md) has replaced this one.

Reproducers: `disconnect-hangs-on-freed-listener`.
