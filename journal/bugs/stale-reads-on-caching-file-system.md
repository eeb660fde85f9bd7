# Ranks read old bytes from their node's cache

**Showed.** On mounts that cache as NFS does, a rank read old bytes after its own collective write, and after sync, barrier and
sync.

**Found by.** The review of b32fbab.

**Cause.** The library took every file system to be coherent. An aggregator on another node had written the bytes, and nothing
told this node to forget its pages or the file's size. The shared pointer's file had the same fault.

**Fix.** Unless the file system is known to be coherent, a writable file is opened with `O_DSYNC`, and the node's cache of it is
dropped before each read, before each question of its size, and in `MPI_File_sync` (`messaging/io/client_cache.hpp`). A collective
read first waits for all ranks, whose own writes its aggregator may read. `O_DSYNC` also keeps an NFS client from writing back a
whole page for a part of it; that was read, not tried, since no NFS server was at hand.

An attack on the first fix found that a reopened file, `MPI_MODE_APPEND` and `MPI_File_preallocate` still went by the cached size. The last two
overwrote data. The cache is now also dropped at the opening, and before a change of size.

**Test.** `test_no_rank_reads_old_bytes_from_its_nodes_cache` in tests/jobs/mpi/test_file_io.py.

**Cost.** One more allreduce in `MPI_File_open`. On NFS, FUSE and unknown file systems every write, and every read of a writable
file, goes to the server; this was not timed. Local disks, Lustre, GPFS and Ceph pay nothing else.

Reproducers: stale-reads-on-caching-file-system
