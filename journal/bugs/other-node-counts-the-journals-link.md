# Another node counted the journal's link

**Showed.** With no fault, one node removed a file that another had open, and `fstat` there counted one link too many until the next checkpoint. The file was large and on a server, was on FUSE, or had a name in an ignored folder.

**Cause.** Only a process with [one more filter](../added-filters.md) stops for `fstat`, and another node [got that](removed-file-of-other-user-keeps-a-link.md) only for another user's file. It also waited for `/proc` to show the name as deleted, which another host's removal does not cause.

**Rule.** In a job of several nodes, a process gets the filter as it opens any file that another node might link: one in a writable folder on a file server, or anywhere if some path is ignored.
The journals are asked only if the file has several links, is on FUSE, or is one that is kept by a link, has changed since the job began, and has lost its name.

| Not built | Why |
|---|---|
| To tell all nodes of each removal, and wait | Each `rm` of a large file would cost a round through the job |
| To copy the file | That is as slow as the file is large |
| To ask only if the ctime is later than the time of modification | A write after the removal makes them equal again |

**Tests.** `test_protect_link_counts.py`, and `test_nor_does_one_that_another_client_has_removed` on the kernel's NFS.

**Cost.** Such a process stops twice for each `fstat` of a file on a server, and once for any other. A new large file also costs a look-up, and any file on FUSE a listing of each journal.
