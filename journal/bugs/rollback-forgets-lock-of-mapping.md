# A rollback forgets a lock that only a mapping holds

**Showed.** A process took `flock` on a file, mapped it and closed it. The mapping keeps the open file, and so the lock. After a restore another process got the lock. The case is `rollback-forgets-lock-of-mapping`.

**Found by.** [The differential test](../generated-processes.md), with seed 27.

**Cause.** An image has the locks that `fdinfo` shows for the process's descriptors.

**Fix.** The tracer notes which files a family has locked, and which locks a descriptor has as it is mapped. At a checkpoint it looks those files up in `/proc/locks`. A lock of the family's that no descriptor shows is a mapping's, and the restore maps the file through a descriptor that has it. A lock whose descriptor is still open is tied to the mapping again if the notes prove that both were of one open file. The same goes for `F_OFD_SETLK`.

`/proc/locks` skips and repeats lines if locks come and go between two reads, so the reads overlap. Beside three processes that locked and unlocked, a plain reading missed some of 200 lasting locks in 1,437 tries of 2,000, and the overlapping one in none.

To tie every mapping to any locked descriptor of its file was rejected: a lock would then outlive its `close`, and the program could wait for itself.

**Test.** `test_a_lock_lasts_for_as_long_as_a_mapping_holds_it` and the test after it, in `tests/jobs/protected_processes/test_protect_kernel_state.py`. The differential test now makes such mappings too.

**Cost.** One more `statx` for each such lock. A checkpoint reads `/proc/locks` if the family maps a file that it has locked. The manifest has a new field.

**Since.** These notes missed a file that was locked after it was mapped, is mapped privately, or has no name. [A later fix](close-after-rollback-unlocks-mapped-file.md) covers those.

**Tried since.** The tracer remembered the descriptor of the latest shared mapping until its number was used again, and tied a later lock on it to the file's only mapping. That cured the reproducer, but tied a lock wrongly: a process maps a file, maps it again through a second open file, unmaps that view, and locks the second. After a rollback its `close` no longer unlocked, so it could wait for itself. The tracer does not see `munmap`. A wider test with three files failed too, for a cause that was not sought, and each `open` paid for an `lstat`. The change was dropped.
