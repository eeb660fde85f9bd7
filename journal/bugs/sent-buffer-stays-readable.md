# On `verbs`, a buffer stayed readable after it had been sent

**Showed.** `rdma resource show mr` listed the buffer long after its send. The card's keys can be guessed, so anybody on the fabric could read what the program later kept there.

**Found by.** The outside check of 3982b716, which compared SECURITY.md with promise 13 (model-run).

**Cause.** Registrations were cached for both ends of a read.

**Fix.** A source is registered for one message. Where libfabric's own cache is on, and would keep a closed key valid, long messages are copied.

**Test.** `test_a_buffer_cannot_be_read_once_it_has_been_sent` in `tests/jobs/network/test_rdma.py`.

**Cost.** One registration for each long send, where a buffer had one in all. No real card was at hand to time it.
