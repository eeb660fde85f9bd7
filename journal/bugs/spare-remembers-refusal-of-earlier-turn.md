# A spare was passed over for a refusal in an earlier turn

**Showed.** Two hosts got SIGTERM, and the spare had room for one. The ranks of the one that left went to the other, which could not run them, and the job ended. No release has this.

**Found by.** The test suite.

**Cause.** The spare had refused both hosts together, and then accepted one alone. At the rollback it still counted its refusal of the other.

**Fix.** A host that is asked in a new turn forgets its refusals of those that are not in it.

**Test.** `test_if_not_all_of_them_can_leave_then_as_many_as_can_do`. It failed 5 times of 9 before the fix, and none of 24 after.

**Cost.** None.
