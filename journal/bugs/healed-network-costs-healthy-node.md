# A link or a test was blamed before it had had a chance

**Showed.** A tester of recent fixes found both. After the whole network had dropped large packets for 43 s and healed, a healthy node was evicted. So was one on a network
with 200 ms of delay, where a node was cut off for 1.5 s, again and again.

**Cause.** After a fault a link sits out its backoff while the tests pass, which looked like a stuck link. And the time in which tests failed added up across the cuts,
with an allowance that was too short for a slow network.

**Fix.** After a fault, a link gets as long again as that had stalled it, up to 4 s before the outage timeout. After each silence, six round trips do not count against the tests.

**Test.** `ALinkThatSitsOutItsBackoff` and `RepeatedCutsOfASlowNetwork`.

**Cost.** A link that stays stuck after another fault costs its node later, and so does a blocked port that is also slow and often silent.

**Then.** Nothing made the link try sooner, which was [mended later](link-sits-out-outage-timeout.md).

Reproducers: healed-network-costs-healthy-node, repeated-cuts-with-delay-evict
