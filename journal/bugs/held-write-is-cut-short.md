# A write was cut short though the supervisor had held its thread

**Showed.** `test_a_stop_is_not_seen_though_mpiexec_is_stopped_with_its_agents` failed 4 times in 260 on a busy machine. After a [stop for want of a lease](../leases.md), a blocked write to a pipe had returned short.

**Found by.** A run of the tests on a busy machine. The ignored signals by reading.

**Cause.** The supervisor searches again at once for what has forked behind it. If a thread stopped after the supervisor had collected the stops, that search interrupted it again, which left it with a trap to take.
It took that as it set out to write the rest, and the supervisor gave up, as it must for a handler. So it did for a signal that the program ignores, which reaches only a traced thread.
The rank's own `SIGSTOP` had no part in it: a log showed the trap in all three failures that it covered.

**Fix.** After either, the write goes on.

**Test.** `test_what_only_a_tracer_hears_of_cuts_no_write_short` in `tests/jobs/faults/test_leases.py`. The test that first failed is unchanged, and then passed 500 times in 500 on that machine.

**Cost.** None.

Reproducers: the tests.
