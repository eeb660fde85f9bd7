# A lack of memory that lasted a third of a second ended a rollback

**Showed.** With one copy, a node had no room to rebuild a shard, and the job ended after two tries in 0.3 s. The room was back a moment later.

**Found by.** `tests/jobs/protected_jobs/test_protect_lost_copy.py`, on an overloaded machine.

**Cause.** A refusal was final, and the second try followed at once.

**Fix.** A shard that a restore needs is tried again for 8 s.

**Test.** `test_a_restore_waits_for_memory_that_is_lacking_for_a_moment` in `tests/jobs/protected_jobs/test_protect_room.py`.

**Cost.** A restore that really lacks room fails 8 s later, at each of its tries.
