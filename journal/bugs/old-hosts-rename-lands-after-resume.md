# An old host's rename landed after a resume

**Showed.** A host froze in a rename on NFS. The run was resumed elsewhere, and ended with 0. The old host woke, and its rename destroyed a result.

**Found by.** A model, testing as a user would.

**Cause.** An earlier job's host counted as able to wake only if it was known to live, which is never known on a file server.

**Fix.** [A mark in the journal](killed-nodes-rename-lands-after-rollback.md) shows that a host is not known to have ended. A resume treats such a host as a rollback treats a silent one: it is refused, and names the file, the host and the cure.

**Cost.** After a crash in the midst of one of the rarer calls on a file server, a resume without that host needs the user to remove the mark.

**Test.** `test_so_may_that_of_an_earlier_job_until_its_host_is_known_to_have_ended`.
