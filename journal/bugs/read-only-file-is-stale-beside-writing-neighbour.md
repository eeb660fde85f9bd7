# A file that was only read was stale beside a writing neighbour

**Showed.** On NFS, a rank opened a file for reading after another host had written and closed it, and got old bytes. Another rank of its host was writing elsewhere in that page.

**Found by.** A model, testing as a user would.

**Cause.** [The earlier fix](neighbours-write-makes-nfs-read-stale.md) left such a file to `POSIX_FADV_DONTNEED`, which passes over a page that is in use.

**Fix.** It is read with `O_DIRECT` too. A buffer of the rank's own takes the place of the kernel's read-ahead, and `MPI_File_sync` empties it.
Two other ways were dropped by reading. If only the writers went past the cache, a page that a neighbour is reading would still stay. And `mincore` takes time for each page of the file, and misses a read that is under way.

**Test.** `test_no_hosts_cache_hides_what_another_has_written`, on the kernel's NFS.

**Cost.** Ranks of one host that each read the same bytes on NFS now each fetch them from the server. That was not timed.
