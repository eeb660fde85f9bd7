# A gather through a sound port with a short queue evicted its root

**Showed.** A port of 8 Mbit/s had a queue of 5 kB, as under a rate limiter. After 20 s of a gather its node was evicted, since "its network port lost a large share of all packets".

**Found by.** A model, testing as a user would.

**Cause.** A test of TCP sent its 10 kB at once, which overflowed that queue even during a [hold](../full-ports.md). The small probes fitted, so nothing showed an overflow.

**Fix.** A test sends one segment every 10 ms. `SO_MAX_PACING_RATE` would not do, since the kernel does not pace a connection's first ten segments.

**Cost.** A test takes 0.12 s longer.

**Test.** `test_the_agents_tests_of_tcp_overflow_no_short_queue`.
