# A host that lost power just after its notice was never readmitted

**Showed.** The random search of spot faults waited in vain for such a host, three times.

**Found by.** The campaign's random search.

**Cause.** The launcher took a host for preempted only if a probe of it failed. One that lost power before its login had closed was first probed once it was back, and so seemed never to have gone. That order is inferred from the code.

**Fix.** A host has restarted if its boot is another, whatever the probes saw. See [the table of hosts](../table-of-hosts.md).

**Cost.** None.

**Test.** `test_only_a_restart_ends_a_notice`, in `tests/jobs/launching/test_protect_spot_pool.py`, restarts the host between two logins.
