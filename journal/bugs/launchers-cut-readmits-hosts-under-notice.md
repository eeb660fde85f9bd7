# A short cut of the launcher readmitted hosts under notice

**Showed.** After 12 s without network at the launcher, hosts that had handed over were brought in again, and went off with the checkpoint.

**Found by.** A model, testing as a user would.

**Cause.** One failed probe was taken for proof that the host had been down.

**Fix.** Only another boot ends a notice. See [the table of hosts](../table-of-hosts.md).

**Cost.** A host that is suspended and woken, and does not restart, stays out until `tocsin join`.

**Test.** `test_only_a_restart_ends_a_notice`, in `tests/jobs/launching/test_protect_spot_pool.py`.
