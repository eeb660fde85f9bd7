# A replayed request to join admitted a node

**Showed.** A recorded request of a machine that had given up was sent again, without the key. The job admitted a node that did not exist, which counted against its majority. A replay also got the start of the view log.

**Found by.** The outside check of 3982b716, on security (model-run). Its reproducer is `replayed-join-request-admits-a-node`.

**Cause.** The job's id showed that a request was for this job, but nothing showed that it was recent.

**Fix.** Each answer has a ticket: the member's random identity, and its clock. A request that does not echo one of the last 2 s gets only a new ticket.

**Test.** `test_a_request_to_join_that_is_replayed_admits_nobody`.

**Cost.** One more round trip to each member that is asked.
