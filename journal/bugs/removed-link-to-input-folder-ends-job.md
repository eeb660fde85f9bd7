# A job that removed its own link to a folder of inputs could not roll back

**Showed.** The job read `year/january` through a link that it had made, and removed the link. A rollback ended it with "somebody else has removed".

**Found by.** A model, testing as a user would.

**Cause.** The records were asked only about entries that were links at the fault.

**Fix.** Each entry on the way is judged by the records.

**Test.** `test_a_way_that_the_job_has_itself_closed_is_nobody_elses_doing`.
