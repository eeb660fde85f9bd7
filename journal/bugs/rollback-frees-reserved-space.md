# A rollback frees reserved space

**Showed.** A rank had reserved 4 MiB by `fallocate(KEEP_SIZE)`. After an append and a rollback, the file had one block.

**Found by.** An earlier check (model-run).

**Cause.** The undo calls `ftruncate`, which drops the blocks beyond the end.

**Fix.** The undo asks by `FIEMAP` how far unwritten space reaches beyond the end, and reserves it again after the cut.

**Test.** `test_space_that_was_reserved_beyond_the_end_stays_so`, in `test_large_files.py`.

**Cost.** Two more system calls for each cut.

**Left.** The space is not reserved again on a file system without `FIEMAP`, such as NFS or tmpfs, if the job had filled or freed all of it since the checkpoint, or in a file that a copy replaces.

Reproducers: rollback-frees-reserved-space
