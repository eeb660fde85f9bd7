# Behind a NAT, a rollback onto a shared host hung in silence

**Showed.** Hosts were listed under addresses that a NAT maps to them. After a node was lost, one host ran two nodes' ranks. The job stood still, and reported no wait.
The review of version 0.1 found it.

**Cause.** The host linked those ranks by dialling its own listed address, which it could not reach. Dials to itself were neither reported nor timed.

**Fix.** It dials the address that it listens on. If even that is not answered, it says so after 10 s, and leaves the job at `--outage-timeout`.

**Test.** `test_protect_shared_hosts.py`.

**Cost.** None.

Reproducers: rollback-behind-nat-hangs-silently
