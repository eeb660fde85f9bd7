# A notice beside a crash failed a job that had finished

**Showed.** One of two working hosts crashed as the other got SIGTERM. The job had the right sum, and ended with 1, since "no survivor was told".

**Found by.** A model, testing as a user would.

**Cause.** By reading, a host announces only after 200 ms that its ranks were told of a death, and this one had left by then.

**Fix.** A host that is about to leave announces that at once.

**Test.** `test_a_crash_beside_a_notice_fails_no_job`. It does not force the race.

**Cost.** None.
