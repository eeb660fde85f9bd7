# A slow port that lost a tolerated 10% of its TCP was evicted

**Showed.** The author of the fixes to blame found it, in 1 of 36 jobs with 200 ms of delay at one port and 10% of loss. That port lost only TCP, and was evicted after a minute. Promise 6 tolerates both.

**Cause.** With such loss and delay, one record takes over 10 s, and tests fail in a row by chance. That is excused on a path that is known to lose packets. But the probes lost none,
and the tests' lost segments counted only where they were clearly over the tolerated share. So the path passed for a lossless one with a stuck link.

**Fix.** A path also counts as lossy if its recent tests lost 3% of their segments while tests still passed. There a stuck link is waited for, and failed tests need a [hold](../full-ports.md).

**Test.** `ALinkThatToleratedLossOfTcpAloneStalls`.

**Cost.** A port that becomes blocked within 24 s of such loss is evicted about 6 s later.

Reproducers: none
