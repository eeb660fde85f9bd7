# A stop never ended if a spare that had just joined had notice

**Showed.** The ranks stayed parked, and no host left.

**Found by.** A model, testing as a user would.

**Cause.** The hosts with notice hand over as one wave. A spare that has joined since the last rollback sees no halt, and so never asked.

**Fix.** It asks as soon as the job is stopping. The wait for a wave also ends, as that of a drain does.

**Cost.** None.

**Test.** `test_a_stop_is_saved_though_a_spare_that_has_just_joined_has_notice`, in `tests/jobs/protected_jobs/test_protect_preemption.py`.
