# After a rollback, `mremap` failed on a mapping that had been split

**Showed.** An array reserved room, opened it by `mprotect` in steps, and then grew by `mremap`. After a rollback that failed with `EFAULT`. The reproducer is `mremap-fails-after-rollback`.

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** A restore maps each region by itself. The kernel joins neighbours only if they have one origin and the same advice, and a restore changes both for speed. `mremap` grows only a single mapping.

**Fix.** A restored process diverts `mremap`. If the kernel refuses a range that consists of like neighbours, `remap_as_one` grows the last and moves the others.

Restoring neighbours as one mapping was considered, and not built. An image cannot tell which regions were one. To join them all would commit memory for every reservation, in the staging and in pools too. And it would not cure a part that the program maps afresh after the restore.

**Test.** `test_a_mapping_that_was_split_at_the_checkpoint_can_grow_and_move` in `tests/jobs/protected_processes/test_protect_sizes.py`.

**Cost.** After a restore, a rank's `mremap` makes two more calls, to block signals. Through `syscall`, or in a wrapper or command, it stops for the tracer.
