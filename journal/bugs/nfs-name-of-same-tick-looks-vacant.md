# An NFS 3 client took another host's new name for vacant

**Showed.** One host looked for a name, and another renamed an old file to it within the same tick of the server's clock. The first then opened it with `O_CREAT`.
A rollback ended the job with "somebody else has changed". With a checkpoint in between, it removed the file.

**Found by** reading. The first outcome was shown, and the fix tried, on Linux's NFS 3 in emulated machines, with a server whose clock was held and whose ext4 has whole seconds. The second was shown with a stand-in for `statx`.

**Cause.** Such a client believes a missing name for as long as the folder's times stay the same, and the tracer recorded the file as new.

**Fix for `open`.** The tracer makes a new file by a `link`, which the server refuses if the name is taken. The call is then recorded and made again.

**Fix for `rename`.** It has no such guard, so the vacancy has to be proved before (`recording/vacancies.hpp`). A listing comes from the server once the folder's cached pages are dropped.
Each node takes one in each version, which shows all that was there at the checkpoint. An older file can come later only by a rename or a link of the job's, and each of those marks its new name in the journal, under that name's lock.
If the listing has the name, or another node has the mark, the folder is listed again. If the name is there, a refused `link` makes the client look it up anew.
In a folder that cannot be listed, that link is always tried. It leads nowhere, so a program that polls the name does not see it.

| Other way | Against it |
|---|---|
| Make the client forget the name | No call does, short of one that would make the name |
| Reserve the name by a link before each rename | Three more calls for every rename, and a crash leaves the reservation |
| List the folder before each rename | With a file for each rank, the cost grows with the square of the ranks |
| Rename by `link` and `unlink` | An open file would get a hidden `.nfs` name |
| The other host changes the folder again, a tick later | Each turn would wait for a tick, and the folder's time would pass for somebody else's |

**Test.** `test_stale_vacancies.py`. Its last test shows the second guard: if the records show that a rename has replaced a file unseen, the rollback ends the job.

**Cost.** Only in a job of several hosts, on NFS 3 or FUSE: one call for each rename or link, and three if another node had the mark. The listing serves for the hash of the folder's names too.
NFS 4 has a counter, and servers with Linux 6.13 give each change a time of its own.
