# A resume blamed somebody else for a path that the job's own `mkdir` had made valid

**Showed.** The job looked for `out/../defaults` before it had made `out`. After a crash, the resume was refused with "somebody else has added" that file.

**Found by.** A model, testing as a user would.

**Cause.** Only the path's end and its links were asked whether they were the job's.

**Fix.** So is a folder that the path leaves again, and one that an undo has hidden.

**Test.** `test_a_path_that_the_jobs_own_folder_has_made_valid_is_no_addition`.
