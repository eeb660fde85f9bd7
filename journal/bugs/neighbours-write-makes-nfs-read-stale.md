# A neighbour's write made a read on NFS stale

**Showed.** A rank read old bytes in place of its own collective write, in 27 of 30 steps, while another rank of its host wrote to the same page.

**Found by** a model, testing as a user would.

**Cause.** The cache was dropped with `POSIX_FADV_DONTNEED`, which passes over a page that is dirty or being written.

**Fix.** A writable file on NFS is read with `O_DIRECT`. A file that is open only for reading keeps its cache and its read-ahead, and so still relies on that advice at its opening and at a sync.

**Test.** `test_no_hosts_cache_hides_what_another_has_written`, on the kernel's NFS.

**Cost.** One more call to the server for each read of such a file, and one `fcntl` for each read of any.
