# An NFS 3 client took another host's new name for vacant

**Showed.** One host looked for a name, and another renamed an old file to it within the same tick of the server's clock. The first then opened it with `O_CREAT`.
A rollback ended the job with "somebody else has changed". With a checkpoint in between, it removed the file.

**Found by** reading. The first outcome was shown, and the fix tried, on Linux's NFS 3 in emulated machines, with a server whose clock was held and whose ext4 has whole seconds. The second was shown with a stand-in for `statx`.

**Cause.** Such a client believes a missing name for as long as the folder's times stay the same, and the tracer recorded the file as new.

**Fix, in part.** The tracer makes a new file by a `link`, which the server refuses if the name is taken. The call is then recorded and made again.
A rename has no such guard. If the records show that it has replaced a file which another node had just renamed there, the rollback now ends the job, where it went on without that file.

**Test.** `test_stale_vacancies.py`.

**Still open.** A rename onto such a name loses what was there. Servers with Linux 6.13 give each change a time of its own, and NFS 4 has a counter.

| Way | Against it |
|---|---|
| Make the client forget the name | No call does, short of one that would make the name |
| Reserve the name by a link before each rename | Three more calls for every rename, and a crash leaves the reservation |
| The other host changes the folder again, a tick later | Each turn would wait for a tick, and the folder's time would pass for somebody else's |
| Reserve only names that were missing before the last checkpoint | Not built. It needs a list of all such look-ups |
