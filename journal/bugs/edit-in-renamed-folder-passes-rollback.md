# A rollback passed an edited input in a folder that the job had renamed

**Showed.** The job read `todo/parameters`, and renamed `todo`. The user edited the file for the next case. A rollback made the result anew from the edit, with status 0.

**Found by.** A model, testing as a user would.

**Cause.** A folder's rename counted as the job's own change of all that lay in it.

**Fix.** In [the check of lost work](../gone-inputs.md), a rename excuses a name and never contents. Each file that was read is compared wherever the job's renames may have put it.

**Test.** `test_the_jobs_own_rename_link_or_mode_excuses_no_edit`.
