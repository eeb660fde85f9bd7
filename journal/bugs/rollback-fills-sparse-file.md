# A rollback filled the holes of a sparse file

**Showed.** The file took 201 MiB of the disk, where it had taken 1. The reproducer is `rollback-fills-sparse-file`.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** [The undo reserved](rollback-frees-reserved-space.md) all from the old size to the last reserved block.

**Fix.** It stops at the first hole.

**Test.** `test_a_hole_before_reserved_space_is_not_filled`, in `test_large_files.py`.
