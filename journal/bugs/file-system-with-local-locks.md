# File systems that share neither sizes nor locks

**Showed.** On FUSE mounts that cache as NFS does, `MPI_File_preallocate` put zeros into another node's data, and ranks on two nodes got
the same value of the shared file pointer, and overwrote each other. In atomic mode a read stopped at an old end of the file. Every call succeeded.

**Cause.** Where it cannot allocate, the C library writes a zero into each block beyond the size that it is told, and this file system told an old one
until the file was opened again. It kept `fcntl` locks to each node, as FUSE does by default, and NFS and Lustre with some options.

**Fix.** Where any node caches the file, the ranks open it again and take the greatest size, and nothing is written below that.
A read that meets the end opens the file again too, and so does a question of its size.
Unless the type of the file system and its mount options show that locks reach other nodes, the shared pointer and atomic mode take
the lock of a window at rank 0 (`messaging/io/range_lock.hpp`). Trying a lock at each opening was not chosen: that hangs where NFS's
lock manager cannot be reached, in programs that need no lock. The options of NFS and Lustre were read in their manuals, and not tried.

**Test.** `test_nodes_that_share_neither_sizes_nor_locks` in tests/jobs/mpi/test_file_io.py.

**Cost.** Only on such file systems. While a file is open across nodes, its rank 0 has a progress thread, and from then on takes the library's
lock in each call. Atomic accesses go one at a time, and they and the shared pointer fail after any member's death. Holes within the file
stay unallocated, if the file system cannot allocate.

Reproducers: none; it was found by reading.
