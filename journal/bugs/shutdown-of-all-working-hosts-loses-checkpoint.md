# A shutdown of all working hosts lost the checkpoint

**Showed.** SIGTERM reached the ranks too, and the job ended with 143 beside two sound spares.

**Found by.** A model, testing as a user would.

**Cause.** The right to start again came only with a host's eviction. The agents had agreed on the end by then.

**Fix.** A host with notice grants it as soon as one of its ranks is killed. The next generation passes over hosts with notice.

**Test.** `test_that_start_does_not_count_as_a_restart[shutdown]`.

**Cost.** A rank whose death its agent sees before its own SIGTERM still counts as a crash.
