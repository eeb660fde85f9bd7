# A host that was about to be relieved lost its SIGTERM

**Showed.** It ran on, said nothing, and never handed over.

**Found by.** A model, testing as a user would.

**Cause.** The signal reused the attempt of the host's demand to be relieved, which another host's notice then withdrew.

**Fix.** Notice is a state of the host, which asks whenever no such demand of its own stands.

**Cost.** None.

**Test.** `test_a_crowded_host_keeps_its_notice_when_its_other_demand_is_withdrawn`, in `tests/jobs/protected_jobs/test_protect_preemption.py`.
