# A link sat out its backoff until the outage timeout

**Showed.** The whole network dropped large packets for 106 or 110 s of an `--outage-timeout` of 120 s, and then healed. In one such job of two, a healthy node was evicted.

**Found by** the author of [the fix for shorter faults](healed-network-costs-healthy-node.md), who left it open.

**Cause.** TCP doubles its wait with each retransmission, and a link doubles its wait with each redial, to 128 s. Neither knew of the timeout, so after a long fault
the next try could come too late.

**Fix.** A silent connection is replaced after a third of the time that is left, if that is sooner, and after 4 s at the least.

**Test.** `StallClock.ALinkTriesAgainBeforeTheOutageTimeoutWheneverItsFaultHeals`. Both real jobs now go on with all their nodes.

**Cost.** By default, nothing in the first two minutes of a stall, and then eight more connections. Behind a full port, a link that has delivered no record for
that long may have to begin one again. A fault that heals in the last 8 s, which a redial and an eviction take, can still cost a node.
A rank's start-up message has one more field.
