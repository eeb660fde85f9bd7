# An old host overwrote a linked output after a resume

**Showed.** A host froze while it wrote a file with two names on NFS. The run was resumed elsewhere, and ended with 0. The old host's writes then landed in the finished file.

**Found by.** A model, testing as a user would.

**Cause.** An earlier job's host counted as able to wake only if it was known to live, which is never known on a file server.

**Fix.** [A mark in the journal](killed-nodes-rename-lands-after-rollback.md) shows that a host is not known to have ended. A resume treats such a host as a rollback treats a silent one, and goes on in a copy at each name.

**Test.** `test_a_resume_goes_on_in_a_copy_of_what_an_old_host_may_write_or_hold`.
