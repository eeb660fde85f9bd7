# A rollback passed an edited input that the job had linked or given a mode

**Showed.** The job read `parameters`, and ran `ln` or `chmod` on it. The user edited it. A rollback made the result anew from the edit, with status 0.

**Found by.** A model, testing as a user would.

**Cause.** Any call on the file left it to the undo, which has no record of its bytes. A read after such a call was not noted at all.

**Fix.** Only the job's own writes excuse other contents in [the check of lost work](../gone-inputs.md). A read after a link, a rename or a mode is noted with its checksum.

**Test.** `test_the_jobs_own_rename_link_or_mode_excuses_no_edit`.
