# A notice that ran out during a drain lost the job

**Showed.** Three hosts of eight got SIGTERM. One left, and the other two lost power before its shards had been rebuilt. The checkpoint was lost, and with no shared folder so was the run.

**Cause.** A host left first, and its shards were then rebuilt from parity, although it could still have served them.

**Fix.** Hosts [hand over, and then all leave at once](../preemption.md). The waves are gone.

**Test.** `test_hosts_hand_their_shards_over_before_any_of_them_leaves` in `tests/jobs/protected_jobs/test_protect_preemption.py`, and `tocsin-sim sweep notices`.

**Cost.** When a single host is drained, the ranks stay parked for one more encoding: [9.4 s in place of 5.6 s](../preemption.md#measured) on slow ports.

**Left.** A host whose signal comes over 8 s after the first waits for the next turn, and may have been given shards and ranks meanwhile.

Reproducers: notice-that-ends-in-a-rebuild-loses-job
