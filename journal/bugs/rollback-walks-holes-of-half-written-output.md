# A rollback walked every byte of a half-written output's holes

**Showed.** Four ranks had written 16 bytes of a 64 GiB file. The undo took 3 s for each GiB, and the job blamed the file system.

**Found by.** A model, testing as a user would.

**Cause.** The undo read all that it would cut off, to find somebody else's bytes, and judged each byte that no hash covered by itself. Three more readers had the same
fault: a held result was copied with its holes as zeros, and so was a lost writer's file, and the kept folder hashed and compared holes.

**Fix.** All of them ask `data_in` first, which probes with `SEEK_DATA` in steps that double. A hole is still looked at where the job has written or where old bytes come back,
since somebody else may have punched it. A run of zeros is judged by one `memcmp`.

**Test.** tests/snapshot/files/test_sparse_files.py counts the bytes read, and has somebody else write into the holes.

**Cost.** A few calls of `lseek` for each file over 64 KiB. The copy that replaces a lost writer's file no longer has the space that was reserved in it.

**Left.** Where a file system reports no holes, as NFS 3 does, the zeros are still read, at the speed of reading. Nothing else proves that nobody has written there:
a time may only give "unknown", and a count of blocks says nothing under compression. A file on a host's own disk is carried with its holes,
and on a file server the holes of an old file that the job cuts off are logged as zeros.
