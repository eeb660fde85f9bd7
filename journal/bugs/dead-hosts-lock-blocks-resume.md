# A dead host's lock blocked the resume

**Showed.** A host lost power while the job had a file locked on NFS 3. The resume waited for that lock.

**Found by.** A model, testing as a user would.

**Cause.** An earlier job's host counted as able to wake only if it was known to live, which is never known on a file server.

**Fix.** [A mark in the journal](killed-nodes-rename-lands-after-rollback.md) shows that a host is not known to have ended. A resume treats such a host as a rollback treats a silent one, and goes on in a copy of the file.

**Test.** `test_a_resume_goes_on_in_a_copy_of_what_an_old_host_may_write_or_hold`.
